#!/usr/bin/env bash
# Runs a scenario on a cluster that lasts for one job. RUN_ID.backup carries the run to the next job.
# If a job dies, RUN_ID.cluster leads the next one to its data directories. See docs/operations/slurm.md.
#SBATCH --job-name=outstep --nodes=4 --ntasks-per-node=1 --cpus-per-task=8 --mem=16G --time=24:00:00
# Slurm keeps the job if any node but the first fails, and keeps its output if it is requeued.
#SBATCH --no-kill --open-mode=append
set -euo pipefail
umask 077

# Bash 5.2 fails if a trap runs while it parses a command substitution. So the job is a child without a trap for USR1,
# and its parent only waits, and reports that signal in a file.
if [[ -z ${OUTSTEP_STOP_FILE:-} ]]; then
	stop_file=$(mktemp)
	trap '' USR1
	OUTSTEP_STOP_FILE=$stop_file "$BASH" "$0" "$@" &
	trap 'echo >"$stop_file"' USR1
	trap 'kill $! 2>/dev/null || true' TERM INT HUP
	while kill -0 $! 2>/dev/null; do # A signal would interrupt wait.
		sleep 0.2 || true
	done
	trap '' USR1 TERM INT HUP
	exit_status=0
	wait $! || exit_status=$?
	rm "$stop_file"
	exit "$exit_status"
fi
stop_file=$OUTSTEP_STOP_FILE is_stop_requested=false
unset OUTSTEP_STOP_FILE

usage="usage: sbatch outstep.sbatch SCENARIO RUN_ID"
scenario=${1:?$usage} run_id=${2:?$usage}
: "${SERVER_COUNT:=4}" "${SLOTS:=64}" "${BASE_PORT:=7400}" "${LOCAL_DIRECTORY:=}" "${BACKUP_SECONDS:=3600}"
: "${OUTAGE_SECONDS:=600}"

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((SERVER_COUNT < 3 || SERVER_COUNT > ${#hosts[@]})); then
	echo "SERVER_COUNT must be from 3 to the job's ${#hosts[@]} nodes, got $SERVER_COUNT" >&2
	exit 2
fi

# read_field prints the value of a field in outstep's JSON output, or nothing if the field is absent.
read_field() { sed -nE "s/^ *\"$1\": \"?([^\",]+).*/\1/p"; }

# read_amounts prints each member of an object in that output: the quoted name, a tab and the number.
read_amounts() { sed -nE "/^  \"$1\": \{$/,/^  \}/ s/^    (\".*\"): ([^,]+),?$/\1\t\2/p"; }

backup_file=$run_id.backup
# spent_file has an upper bound of what all jobs have spent of each budget, whether or not a backup counts it.
spent_file=$run_id.spent
# cluster_file exists while data directories may hold steps that backup_file lacks. It is a list of assignments.
cluster_file=$run_id.cluster
is_existing=false
[[ ! -e $backup_file && ! -e $cluster_file ]] || is_existing=true
summary=$(outstep submit "$scenario" --run-id "$run_id" --check "--existing=$is_existing")
budgets=$(read_amounts budget <<<"$summary")
scenario_budgets=$budgets
origin=$(read_field origin <<<"$summary")
[[ $origin != "$run_id" ]] || origin="" # A fork of an earlier release names itself once its origin is gone.
if [[ -n $origin && ! -e $origin.backup ]] && ! $is_existing; then
	echo "$scenario forks the run $origin, so $PWD needs its backup, $origin.backup" >&2
	exit 2
fi
job_directory=$(mktemp -d "$PWD/outstep-$SLURM_JOB_ID-XXXXXX")
data_prefix=${LOCAL_DIRECTORY:-$PWD/$run_id.data}/${job_directory##*/}
tls=(--tls-ca "$job_directory/server.pem")
# Without --export, srun would repeat that flag of sbatch, and could drop the token and PATH.
step_flags=(--export=ALL --overlap --nodes=1 --ntasks=1 "--cpus-per-task=$SLURM_CPUS_PER_TASK")
server_hosts=("${hosts[@]:0:SERVER_COUNT}") server_pids=() worker_pids=() peers=""
is_continued=false status="" lost_amounts="" limits=""
# data_hosts has the nodes of the previous job until this one's have served the run. A directory may exist and be empty.
data_hosts=""
# known_limits has each amount that the run may have unless an operator has changed its budgets.
known_limits=""

# replace_file durably and atomically gives a file in the current directory the given content.
replace_file() {
	echo "$2" >"$job_directory/$1" && sync "$job_directory/$1" && mv "$job_directory/$1" "$1" && sync .
}

get_file_identity() { [[ ! -e $1 ]] || stat -L -c %s:%Y "$1"; }

# record_cluster takes the backups that this cluster's history includes.
record_cluster() {
	local file identities=""
	for file; do
		identities+=" $(get_file_identity "$file") "
	done
	replace_file "$cluster_file" "$(printf 'previous_%s=%q\n' job_id "$SLURM_JOB_ID" \
		hosts "${data_hosts:-${server_hosts[*]}}" local_directory "$LOCAL_DIRECTORY" \
		data_prefix "${data_prefix#"$PWD/"}" lost_amounts "$lost_amounts" backup_identities "$identities")"
}

# assign_hosts prints a node for each of the given nodes of an earlier job: the same one if this job has it.
assign_hosts() {
	local host unused_hosts
	mapfile -t unused_hosts < <(IFS=$'\n' && grep -Fxv "$*" <<<"${hosts[*]}")
	for host; do
		((${#unused_hosts[@]} > 0)) || unused_hosts=("${hosts[@]}") # This job has fewer nodes.
		[[ " ${hosts[*]} " == *" $host "* ]] || host=${unused_hosts[0]} unused_hosts=("${unused_hosts[@]:1}")
		echo "$host"
	done
}

run_on_server_host() { srun "${step_flags[@]}" --immediate=30 "--nodelist=${server_hosts[$1 - 1]}" "${@:2}"; }

# load_previous_cluster adopts the cluster of a job that died. It ends this job if the data is on other nodes.
load_previous_cluster() {
	local id identity exit_status missing_count=0
	# shellcheck source=/dev/null
	source "./$cluster_file"
	if [[ $previous_job_id != "$SLURM_JOB_ID" ]] && squeue --noheader "--jobs=$previous_job_id" \
		--states=RUNNING,SUSPENDED --format=%A 2>/dev/null | grep -x "$previous_job_id" >/dev/null; then
		echo "Job $previous_job_id still runs $run_id. Submit with --dependency=singleton to wait for it." >&2
		exit 2
	fi
	[[ $previous_data_prefix == /* ]] || previous_data_prefix=$PWD/$previous_data_prefix
	mapfile -t server_hosts < <(assign_hosts $previous_hosts)
	for ((id = 1; id <= ${#server_hosts[@]}; id++)); do
		# A failure of srun ends the job, and does not count as a missing directory.
		exit_status=0
		run_on_server_host "$id" sh -c 'test -d "$0" || exit 66' "$previous_data_prefix-$id" || exit_status=$?
		((exit_status == 0 || exit_status == 66)) || exit "$exit_status"
		missing_count=$((missing_count + (exit_status == 66)))
	done
	if ((missing_count > (${#server_hosts[@]} < 5 ? 1 : 2))); then # A majority of the replicas may be missing.
		echo "This job's nodes lack $previous_data_prefix-*, which job $previous_job_id left with saved steps." \
			"Submit again with --nodelist=${previous_hosts// /,}. Only if that data is lost, move $cluster_file away;" \
			"the steps since the last backup are then paid for again, and may get other responses." >&2
		exit 2
	fi
	identity=$(get_file_identity "$backup_file")
	if [[ -n $identity && $previous_backup_identities != *" $identity "* ]]; then
		echo "$backup_file has changed since job $previous_job_id died. Delete $cluster_file to continue from" \
			"that backup, or move the backup away to continue from the job's saved steps." >&2
		exit 2
	fi
	echo "Continuing from $previous_data_prefix-*. To continue from the last backup instead, delete $cluster_file."
	is_continued=true SERVER_COUNT=${#server_hosts[@]} LOCAL_DIRECTORY=$previous_local_directory
	data_prefix=$previous_data_prefix lost_amounts=$previous_lost_amounts data_hosts=$previous_hosts
	record_cluster "$backup_file"
}

start_step() {
	local name=$1 host=$2
	srun "${step_flags[@]}" "--nodelist=$host" outstep "${@:3}" "${tls[@]}" &>>"$job_directory/$name.log" &
}

# stop_processes repeats SIGTERM every 10 s, because bash can lose a signal between its fork and exec.
stop_processes() {
	local signal_time=0 live_pids IFS=$'\n'
	while live_pids=$(jobs -pr | grep -Fx "$*"); do # Another process may have the id of a step that has exited.
		if ((SECONDS >= signal_time)); then
			kill $live_pids 2>/dev/null || true
			signal_time=$((SECONDS + 10))
		fi
		sleep 0.1
	done
}

# A worker does not exit before a server has acknowledged its records.
stop_steps() {
	stop_processes "${worker_pids[@]}"
	stop_processes "${server_pids[@]}"
	server_pids=() worker_pids=()
}

remove_data() {
	local id
	for ((id = 1; id <= SERVER_COUNT; id++)); do
		run_on_server_host "$id" rm -rf "$data_prefix-$id" || rm -rf "$data_prefix-$id" || true
	done
	rmdir "$run_id.data" 2>/dev/null || true
}

start_server() {
	start_step "server-$1" "${server_hosts[$1 - 1]}" server --id "$1" --peers "${peers#,}" \
		--listen "${LISTEN_HOST:-0.0.0.0}:$((BASE_PORT + $1))" --data-dir "$data_prefix-$1" \
		--tls-cert "$job_directory/server.pem" --tls-key "$job_directory/server-key.pem"
	server_pids[$1 - 1]=$!
}

start_servers() {
	local id addresses="" names=""
	for ((id = 1; id <= SERVER_COUNT; id++)); do
		addresses+=,${server_hosts[id - 1]}:$((BASE_PORT + id))
		peers+=,$id=${addresses##*,}
		names+=,DNS:${server_hosts[id - 1]}
	done
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj /CN=outstep \
		-addext "subjectAltName=${names#,}" -keyout "$job_directory/server-key.pem" -out "$job_directory/server.pem"
	echo "export OUTSTEP_SERVERS=${addresses#,} OUTSTEP_TOKEN=$(openssl rand -hex 32)" >"$job_directory/environment"
	# shellcheck source=/dev/null
	source "$job_directory/environment"
	for ((id = 1; id <= SERVER_COUNT; id++)); do
		start_server "$id"
	done
}

has_exited() { ! jobs -pr | grep -Fx "$1" >/dev/null; }

start_worker() {
	start_step "worker-$1" "${hosts[$1 - 1]}" worker --slots "$SLOTS"
	worker_pids[$1 - 1]=$!
}

# restart_steps restarts the exited servers and workers every 10 s. Besides crashes, that covers a job that died, which
# can hold a port until Slurm kills it, and a lock until its lease on the shared file system expires.
next_restart_time=0 worker_time=0
restart_steps() {
	local id
	((SECONDS >= next_restart_time)) || return 0
	next_restart_time=$((SECONDS + 10))
	for id in "${!server_pids[@]}"; do
		! has_exited "${server_pids[id]}" || start_server $((id + 1))
	done
	for id in "${!worker_pids[@]}"; do
		if has_exited "${worker_pids[id]}"; then
			start_worker $((id + 1))
		else
			worker_time=$SECONDS
		fi
	done
}

# A new cluster needs every server, so wait_for_cluster fails as soon as one exits, for example on a port in use.
wait_for_cluster() {
	local id deadline=$((SECONDS + 300))
	until { $is_continued || outstep cluster init "${tls[@]}" --timeout 2s; } &>"$job_directory/startup.log" &&
		outstep runs "${tls[@]}" --timeout 2s &>"$job_directory/startup.log"; do
		for ((id = 1; id <= SERVER_COUNT; id++)); do
			if ! $is_continued && has_exited "${server_pids[id - 1]}"; then
				echo "Server $id exited on ${server_hosts[id - 1]} before the cluster was ready:" >&2
				tail "$job_directory/server-$id.log" >&2
				return 1
			fi
		done
		if ((SECONDS >= deadline)); then
			tail "$job_directory"/*.log >&2
			[[ -z $data_hosts ]] || echo "If these nodes lack the data, submit with --nodelist=${data_hosts// /,}." >&2
			return 1
		fi
		! $is_continued || restart_steps
	done
}

start_workers() {
	local id
	for ((id = 1; id <= ${#hosts[@]}; id++)); do
		start_worker "$id"
	done
}

run_command() { outstep "$@" "${tls[@]}" --timeout 5m; }

read_status_field() { run_command status "$run_id" --json | read_field "$1"; }

# write_backup records the identity of the new backup before it replaces the previous one.
write_backup() {
	local path
	path=$(realpath -m "$backup_file")
	run_command backup "$run_id" --output "$path.new" && record_cluster "$path" "$path.new" &&
		mv "$path.new" "$path" && sync "${path%/*}/"
}

# Lost data directories take the latest usage with them. So the run gets its budgets in BUDGET_PARTS parts, each of
# which is in spent_file first. A job that restores a backup counts as lost whatever that file has beyond its usage.

# compute_amounts evaluates an awk expression for each budget. "available" is the budget without the lost amount.
compute_amounts() {
	awk -F '\t' -v "part_count=$BUDGET_PARTS" '
		function min(first, second) { return first < second ? first : second }
		function max(first, second) { return first > second ? first : second }
		NF { amounts[source, $1] = $2 + 0 }
		NF && source == "budgets" {
			spent = amounts["spent", $1]; lost = amounts["lost", $1]
			usage = amounts["usage", $1]; limit = amounts["limits", $1]
			available = $2 - lost
			part = $1 == "\"calls\"" ? int(($2 + part_count - 1) / part_count) : $2 / part_count
			printf "%s\t%.15g\n", $1, ('"$1"')
		}' source=spent <([[ ! -e $spent_file ]] || cat "$spent_file") source=lost <(echo "$lost_amounts") \
		source=usage <(read_amounts usage <<<"$status") source=limits <(echo "$limits") \
		source=budgets <(echo "$budgets")
}

record_spending() {
	local amounts
	[[ -z $budgets ]] || { amounts=$(compute_amounts "$1") && replace_file "$spent_file" "$amounts"; }
}

# submit_run replaces the scenario's budgets with the given amounts. Further arguments are flags.
submit_run() {
	local members
	# --set merges with the scenario, so each budget that an operator has removed needs a null.
	members=$(awk -F '\t' 'NF && !seen_counts[$1]++ { print $1 ": " (is_removed ? "null" : $2) }' \
		<(echo "$1") is_removed=1 <(echo "$scenario_budgets"))
	run_command submit "$scenario" --run-id "$run_id" "${@:2}" ${members:+--set "model.budget={${members//$'\n'/, }}"}
}

# submit_budgets keeps the run's other settings. The scenario's maxima may not suit an operator's budgets.
submit_budgets() { submit_run "$1" --budget-only --set model.max_usage_per_call=null; }

# submit_with_ancestor also restores the earlier ancestor that a fork of a fork may need. Only a refusal names it.
submit_with_ancestor() {
	local output ancestor exit_status=0
	output=$(submit_run "$limits" 2>&1) || exit_status=$?
	ancestor=$(sed -nE 's/.* wakes depends on run "([^"]+)".*/\1/p' <<<"$output")
	if [[ -n $ancestor && -e $ancestor.backup ]]; then
		run_command restore "$ancestor.backup" && submit_run "$limits"
		return
	fi
	echo "$output" >&2
	[[ -z $ancestor ]] || echo "The job would restore that run from $PWD/$ancestor.backup." >&2
	return "$exit_status"
}

has_spent_budget() { [[ $(compute_amounts 'available > 0' | cut -f2) == *0* ]]; }

# adopt_budgets takes each amount in status that an operator has submitted as a whole budget. It fails if there is none.
adopt_budgets() {
	local current adopted
	current=$(read_amounts budget <<<"$status")
	adopted=$(awk -F '\t' '
		NF { amount = sprintf("%.15g", $2) }
		NF && source == "budgets" { budgets[$1] = $2 }
		NF && source == "known" { is_known[$1, amount] = 1 }
		NF && source == "current" {
			print $1 "\t" (is_known[$1, amount] ? budgets[$1] : $2)
			if (!is_known[$1, amount]) is_changed = 1
			delete budgets[$1]
		}
		END { for (name in budgets) is_changed = 1; exit !is_changed }' source=budgets <(echo "$budgets") \
		source=known <(echo "$known_limits") source=current <(echo "$current")) || return
	budgets=$adopted known_limits=$current limits=""
	if has_spent_budget; then
		is_stop_requested=true
	fi
}

# grant_limits submits limits, unless an operator has changed a budget meanwhile. A failed submission may still apply.
grant_limits() {
	status=$(run_command status "$run_id" --json) || return
	! adopt_budgets || return 0
	known_limits+=$'\n'$limits
	submit_budgets "$limits" && known_limits=$limits
}

# raise_limits adds a part to each limit of which less than half a part remains, or that has paused the run.
# It fails if the limits did not rise.
raise_limits() {
	local previous_limits=$limits
	limits=$(REASON=$(read_field reason <<<"$status") compute_amounts 'min(available, \
		index(ENVIRON["REASON"], "the budget for " substr($1, 2, length($1) - 2) " is reached") ? \
			max(limit, usage) + part : usage + part / 2 > limit ? usage + part : limit)')
	if [[ $limits == "$previous_limits" ]] || ! record_spending 'lost + max(limit, usage)' || ! grant_limits; then
		limits=$previous_limits
		return 1
	fi
}

# parse_seconds converts [DAYS-][HOURS:]MINUTES:SECONDS, and fails for a word such as UNLIMITED.
parse_seconds() {
	[[ $1 =~ ^(([0-9]+)-)?(([0-9]+):)?([0-9]+):([0-9]+)$ ]] || return
	local match=("${BASH_REMATCH[@]}")
	echo $((((10#0${match[2]} * 24 + 10#0${match[4]}) * 60 + 10#${match[5]}) * 60 + 10#${match[6]}))
}

# The last quarter of the job's time, up to 30 minutes, is for the calls in flight and the last backup.
max_margin_seconds=1800
margin_seconds=$max_margin_seconds next_query_time=0

# is_near_time_limit asks Slurm again before it succeeds, since an administrator may have raised the limit.
is_near_time_limit() {
	local limit remaining
	((SECONDS >= next_query_time)) || return
	next_query_time=$((SECONDS + 60))
	# The id of a job array selects all of its jobs.
	read -r _ limit remaining < <(squeue --noheader "--jobs=$SLURM_JOB_ID" --format="%A %l %L" |
		grep "^$SLURM_JOB_ID ")
	limit=$(parse_seconds "$limit") && remaining=$(parse_seconds "$remaining") || return
	margin_seconds=$((limit / 4 < max_margin_seconds ? limit / 4 : max_margin_seconds))
	next_query_time=$((SECONDS + remaining - margin_seconds))
	((remaining <= margin_seconds))
}

is_stopping() { $is_stop_requested || [[ -s $stop_file ]] || is_near_time_limit; }

# end_after_outage frees the nodes once no worker has stayed up, or no server has answered, for OUTAGE_SECONDS.
end_after_outage() {
	((SECONDS - $1 >= OUTAGE_SECONDS)) || return 0
	tail "$job_directory"/*.log >&2
	echo "Ending the job, because $2 for $OUTAGE_SECONDS s. The next job continues with every saved step." >&2
	return 1
}

# follow_run returns once the run starts no more calls. Short outages do not end it, since the cluster heals.
follow_run() {
	local backup_time=$SECONDS status_time=$SECONDS
	worker_time=$SECONDS
	while true; do
		restart_steps
		# worker_time is up to 10 s old. The servers still work then, so the job can end with a backup.
		$is_stop_requested || end_after_outage $((worker_time + 10)) "no worker has stayed up" || is_stop_requested=true
		if ! status=$(outstep status "$run_id" --json "${tls[@]}" --timeout 5s); then
			end_after_outage "$status_time" "no server has answered" || exit 1
			sleep 2
			continue
		fi
		status_time=$SECONDS
		if adopt_budgets; then
			echo "Continuing with the budgets that were submitted during this job."
		elif [[ $(read_field reason <<<"$status") == "the budget for "*" is reached"* ]] && ! is_stopping; then
			# A resume is refused until the limits allow a call.
			run_command resume "$run_id" 2>/dev/null || raise_limits || return 0
		elif [[ $(read_field state <<<"$status") != running ]]; then
			return 0
		elif is_stopping; then
			run_command pause "$run_id" || sleep 2 # It may have completed meanwhile.
		elif ((SECONDS - backup_time >= BACKUP_SECONDS)) && write_backup; then
			backup_time=$SECONDS
		elif ! raise_limits; then
			sleep 2
		fi
	done
}

wait_for_calls() {
	local deadline=$((SECONDS + margin_seconds / 2))
	echo "Waiting for the calls in flight."
	until [[ $(read_status_field running_call_count) == 0 ]] || ((SECONDS >= deadline)); do
		sleep 1
	done
	sleep 1 # A call stops running just before its record is saved.
}

[[ ! -e $cluster_file ]] || load_previous_cluster
: "${BUDGET_PARTS:=$((${#LOCAL_DIRECTORY} ? 20 : 1))}"
trap 'stop_steps; $is_continued || remove_data' EXIT
start_servers
wait_for_cluster
# An origin is restored as paused. A fork with a backup of its own needs it only for reuse.
for file in ${origin:+"$origin.backup"} "$backup_file"; do
	if ! $is_continued && [[ -e $file ]]; then
		run_command restore "$file"
	fi
done
if $is_continued || [[ -e $backup_file ]]; then
	status=$(run_command status "$run_id" --json)
fi
$is_continued || lost_amounts=$(compute_amounts 'max(0, spent - usage)')
if has_spent_budget; then
	echo "Earlier jobs may have spent a whole budget; see $spent_file. Raise model.budget to continue." >&2
	exit 1
fi
limits=$(compute_amounts 'min(available, usage + part)')
submit_with_ancestor
known_limits=$limits
# From here on, an error leaves the data directories, which may hold steps that the backup lacks.
trap stop_steps EXIT
data_hosts=""
record_cluster "$backup_file"
record_spending 'lost + max(limit, usage)' # No worker has started, so nothing was spent before.
if [[ $(read_status_field state) == paused* ]]; then
	run_command resume "$run_id" || true # With a spent budget, the run stays paused.
fi
start_workers
follow_run
wait_for_calls
status=$(run_command status "$run_id" --json) && adopt_budgets || true
available=$(compute_amounts available) # The backup has the whole budgets.
[[ $limits == "$available" ]] || submit_budgets "$available" || true
write_backup
status=$(run_command status "$run_id" --json)
record_spending 'lost + usage'

rm "$cluster_file"
sync .
exit_status=0
outstep wait "$run_id" "${tls[@]}" || exit_status=$?
stop_steps
remove_data
((exit_status == 0))
