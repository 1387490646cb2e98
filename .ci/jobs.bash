#!/bin/bash
# Functions for concurrent jobs, for scripts to source. A job runs all its steps, and fails if any of them did.

max_job_count=16
job_process_ids=()
step_exit_code=0

# run_step COMMAND... prints the command's output in one block, with its duration, and records a failure.
run_step() {
	local start_time=$SECONDS output result=passed
	output=$("$@" 2>&1) || { step_exit_code=1 result=FAILED; }
	printf '%s\n%s in %d s: %.150s\n' "$output" "$result" "$((SECONDS - start_time))" "$*"
}

# start_job COMMAND... runs the command in the background, once fewer than max_job_count jobs are running.
start_job() {
	while (($(jobs -pr | wc -l) >= max_job_count)); do sleep 1; done
	("$@"; exit "$step_exit_code") &
	job_process_ids+=($!)
}

# wait_for_jobs fails if any job did.
wait_for_jobs() {
	local process_id exit_code=0
	for process_id in "${job_process_ids[@]}"; do
		wait "$process_id" || exit_code=1
	done
	job_process_ids=()
	return "$exit_code"
}
