#!/usr/bin/env bash
# Runs a scenario on a cluster that lasts for one job. RUN_ID.backup carries the run to the next job.
# See docs/operations/slurm.md.
#SBATCH --job-name=outstep --nodes=4 --ntasks-per-node=1 --cpus-per-task=8 --mem=16G --time=24:00:00
# The job outlives a failed node, and keeps its output if it is requeued.
#SBATCH --no-kill --open-mode=append
set -euo pipefail
umask 077

usage="usage: sbatch outstep.sbatch SCENARIO RUN_ID"
scenario=${1:?$usage} run_id=${2:?$usage}
: "${SERVER_COUNT:=4}" "${SLOTS:=64}" "${BASE_PORT:=7400}" "${LOCAL_DIRECTORY:=/var/tmp}" "${BACKUP_SECONDS:=3600}"

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((SERVER_COUNT < 3 || SERVER_COUNT > ${#hosts[@]})); then
	echo "SERVER_COUNT must be from 3 to the job's ${#hosts[@]} nodes, got $SERVER_COUNT" >&2
	exit 2
fi
is_stop_requested=false
trap is_stop_requested=true USR1

# read_field prints the value of a field in outstep's JSON output, or nothing if the field is absent.
read_field() { sed -nE "s/^ *\"$1\": \"?([^\",]+).*/\1/p"; }

backup_file=$run_id.backup
# This file exists from before a job's first call until a backup counts all of its calls. It has the latest status.
unsettled_file=$run_id.unsettled
summary=$(outstep submit "$scenario" --run-id "$run_id" --check)
origin=$(read_field origin <<<"$summary")
if [[ -n $origin && ! -e $origin.backup && ! -e $backup_file ]]; then
	echo "$scenario forks the run $origin, so $PWD needs its backup, $origin.backup" >&2
	exit 2
fi
if [[ -e $unsettled_file && -n $(read_field budget <<<"$summary") ]]; then
	echo "Another job of $run_id is running, or ended without its last backup, so its calls would not count against" \
		"the budget. $unsettled_file has the usage that it last reported. To continue, lower model.budget by" \
		"what it spent after its latest backup, if any, and remove $unsettled_file." >&2
	exit 1
fi
job_directory=$(mktemp -d "$PWD/outstep-$SLURM_JOB_ID-XXXXXX")
data_prefix=$LOCAL_DIRECTORY/${job_directory##*/}
tls=(--tls-ca "$job_directory/server.pem")
step_flags=(--overlap --nodes=1 --ntasks=1 "--cpus-per-task=$SLURM_CPUS_PER_TASK")
server_pids=() worker_pids=()

start_step() {
	local name=$1 host=$2
	srun "${step_flags[@]}" "--nodelist=$host" outstep "${@:3}" "${tls[@]}" &>"$job_directory/$name.log" &
}

stop_processes() {
	if (($# > 0)); then
		kill "$@" 2>/dev/null || true
		wait "$@" || true
	fi
}

# A worker does not exit before a server has acknowledged its records.
stop_steps() {
	stop_processes "${worker_pids[@]}"
	stop_processes "${server_pids[@]}"
	server_pids=() worker_pids=()
}

start_servers() {
	local id addresses="" peers="" names=""
	for ((id = 1; id <= SERVER_COUNT; id++)); do
		addresses+=,${hosts[id - 1]}:$((BASE_PORT + id))
		peers+=,$id=${addresses##*,}
		names+=,DNS:${hosts[id - 1]}
	done
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj /CN=outstep \
		-addext "subjectAltName=${names#,}" -keyout "$job_directory/server-key.pem" -out "$job_directory/server.pem"
	echo "export OUTSTEP_SERVERS=${addresses#,} OUTSTEP_TOKEN=$(openssl rand -hex 32)" >"$job_directory/environment"
	# shellcheck source=/dev/null
	source "$job_directory/environment"
	for ((id = 1; id <= SERVER_COUNT; id++)); do
		start_step "server-$id" "${hosts[id - 1]}" server --id "$id" --peers "${peers#,}" \
			--listen "${LISTEN_HOST:-0.0.0.0}:$((BASE_PORT + id))" --data-dir "$data_prefix-$id" \
			--tls-cert "$job_directory/server.pem" --tls-key "$job_directory/server-key.pem"
		server_pids+=($!)
	done
}

start_workers() {
	local id
	for ((id = 1; id <= ${#hosts[@]}; id++)); do
		start_step "worker-$id" "${hosts[id - 1]}" worker --slots "$SLOTS"
		worker_pids+=($!)
	done
}

run_command() { outstep "$@" "${tls[@]}" --timeout 5m; }

read_status_field() { run_command status "$run_id" --json | read_field "$1"; }

record_status() {
	run_command status "$run_id" --json >"$job_directory/status.json" &&
		mv "$job_directory/status.json" "$unsettled_file"
}

# write_backup prints the usage just before the backup, for comparison with unsettled_file after a crash.
write_backup() {
	record_status && run_command backup "$run_id" --output "$backup_file" &&
		sed -n '/^  "usage"/,/}/p' "$unsettled_file"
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

# follow_run returns once the run starts no more calls. Errors do not end it, since the cluster heals.
follow_run() {
	local backup_time=$SECONDS
	until record_status && [[ $(read_field state <"$unsettled_file") =~ ^(paused|completed|canceled) ]]; do
		if $is_stop_requested || is_near_time_limit; then
			run_command pause "$run_id" || sleep 2 # It may have completed meanwhile.
		elif ((SECONDS - backup_time >= BACKUP_SECONDS)) && write_backup; then
			backup_time=$SECONDS
		else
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

trap stop_steps EXIT
start_servers
# An origin is restored as paused. A fork with a backup of its own needs it only for reuse.
for file in ${origin:+"$origin.backup"} "$backup_file"; do
	if [[ -e $file ]]; then
		run_command restore "$file"
	fi
done
run_command submit "$scenario" --run-id "$run_id"
if [[ $(read_status_field state) == paused* ]]; then
	run_command resume "$run_id" || true # With a spent budget, the run stays paused.
fi
record_status
sync "$unsettled_file" .
start_workers
follow_run
wait_for_calls
write_backup
rm -f "$unsettled_file"

# An error before this point leaves the data directories, which may hold steps that the backup lacks.
exit_status=0
outstep wait "$run_id" "${tls[@]}" || exit_status=$?
stop_steps
for ((id = 1; id <= SERVER_COUNT; id++)); do
	srun "${step_flags[@]}" --immediate=30 "--nodelist=${hosts[id - 1]}" rm -rf "$data_prefix-$id" || true
done
((exit_status == 0))
