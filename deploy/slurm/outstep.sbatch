#!/usr/bin/env bash
# Runs a scenario on a cluster that lasts for one job. RUN_ID.backup carries the run to the next job.
# See docs/operations/slurm.md.
#SBATCH --job-name=outstep --nodes=4 --ntasks-per-node=1 --cpus-per-task=8 --mem=16G --time=24:00:00
# The job outlives a failed node, and gets 30 minutes for its last backup.
#SBATCH --no-kill --signal=B:USR1@1800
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
backup_file=$run_id.backup
job_directory=$(mktemp -d "$PWD/outstep-$SLURM_JOB_ID-XXXXXX")
data_prefix=$LOCAL_DIRECTORY/${job_directory##*/}
tls=(--tls-ca "$job_directory/server.pem")
step_flags=(--overlap --nodes=1 --ntasks=1 "--cpus-per-task=$SLURM_CPUS_PER_TASK")
step_pids=()

start_step() {
	local name=$1 host=$2
	srun "${step_flags[@]}" "--nodelist=$host" outstep "${@:3}" "${tls[@]}" &>"$job_directory/$name.log" &
	step_pids+=($!)
}

stop_steps() {
	kill "${step_pids[@]}" 2>/dev/null || true
	step_pids=()
	wait
}

start_cluster() {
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
	for ((id = 1; id <= ${#hosts[@]}; id++)); do
		if ((id <= SERVER_COUNT)); then
			start_step "server-$id" "${hosts[id - 1]}" server --id "$id" --peers "${peers#,}" \
				--listen "${LISTEN_HOST:-0.0.0.0}:$((BASE_PORT + id))" --data-dir "$data_prefix-$id" \
				--tls-cert "$job_directory/server.pem" --tls-key "$job_directory/server-key.pem"
		fi
		start_step "worker-$id" "${hosts[id - 1]}" worker --slots "$SLOTS"
	done
}

run_command() { outstep "$@" "${tls[@]}" --timeout 5m; }

# read_status_field prints the value of a field in the run's status, or nothing if the field is absent.
read_status_field() { run_command status "$run_id" --json | sed -nE "s/^ *\"$1\": \"?([a-z0-9]+).*/\1/p"; }

write_backup() { run_command backup "$run_id" --output "$backup_file"; }

# follow_run returns when the run stops or the job nears its time limit. Errors do not end it, since the cluster heals.
follow_run() {
	local backup_time=$SECONDS
	until $is_near_time_limit || [[ $(read_status_field state) =~ ^(paused|completed|canceled) ]]; do
		sleep 2
		if ((SECONDS - backup_time >= BACKUP_SECONDS)) && write_backup; then
			backup_time=$SECONDS
		fi
	done
}

is_near_time_limit=false
trap is_near_time_limit=true USR1
trap stop_steps EXIT
start_cluster
if [[ -e $backup_file ]]; then
	run_command restore "$backup_file"
fi
run_command submit "$scenario" --run-id "$run_id"
if [[ $(read_status_field state) == paused* ]]; then
	run_command resume "$run_id" || true # With a spent budget, the run stays paused.
fi
follow_run
if $is_near_time_limit; then
	run_command pause "$run_id" || true # It may have completed meanwhile.
fi
for ((attempt = 0; attempt < 300; attempt++)); do
	[[ $(read_status_field running_call_count) == 0 ]] && break
	sleep 1
done
write_backup

# An error before this point leaves the data directories, which may hold steps that the backup lacks.
exit_status=0
outstep wait "$run_id" "${tls[@]}" || exit_status=$?
stop_steps
for ((id = 1; id <= SERVER_COUNT; id++)); do
	srun "${step_flags[@]}" --immediate=30 "--nodelist=${hosts[id - 1]}" rm -rf "$data_prefix-$id" || true
done
((exit_status == 0))
