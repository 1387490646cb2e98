# shellcheck shell=sh
# shellcheck disable=SC2034,SC3013 # Those scripts use the variables. dash and bash have -ef.
# Written by "pkgswarm apt enable". The other scripts of this directory source it.
newline='
'

# for_each_archive COMMAND runs COMMAND with each archive's state_directory, copy_directory and record_directory.
# The last is the one that has the hold and the withdrawals. It succeeds if COMMAND does so at least once.
for_each_archive() {
	directories='@ARCHIVE_DIRECTORIES@' archive_result=1
	while [ -n "$directories" ]; do
		state_directory=${directories%%"$newline"*} directories=${directories#*"$newline"}
		copy_directory=${directories%%"$newline"*} directories=${directories#*"$newline"}
		record_directory=$copy_directory
		[ ! -e "$state_directory/@WITHDRAWN_LIST@" ] || record_directory=$state_directory
		! "$1" || archive_result=0
	done
	return $archive_result
}

has_hold_marker() { [ -e "$record_directory/@HOLD_MARKER@" ]; }

# needs_new_copy succeeds if apt uses the copy, or if that has no key.
needs_new_copy() {
	[ "$record_directory" = "$state_directory" ] || return 0
	check_process_limit && ! grep -qsF '"gateway_key":' "$copy_directory/@OVERRIDES@"
}

# is_regular_file PATH rejects what another user could place there to block root, or to make it read a secret.
is_regular_file() { [ -f "$1" ] && [ ! -L "$1" ]; }

# print_withdrawn_list limits the list to 16 MiB, which needs a process. Under a low process limit, a failed fork would
# look like an empty list, so the shell reads the file itself.
print_withdrawn_list() {
	is_regular_file "$record_directory/@WITHDRAWN_LIST@" || return
	[ -s "$record_directory/@WITHDRAWN_LIST@" ] || return 0
	# shellcheck disable=SC2016 # eval expands it.
	if command eval 'check_process_limit && head -c 16777216 "$record_directory/@WITHDRAWN_LIST@"'; then
		echo
		return
	fi
	while IFS= read -r entry || [ -n "$entry" ]; do
		printf '%s\n' "$entry"
	done <"$record_directory/@WITHDRAWN_LIST@"
} 2>/dev/null

is_on_hold() { for_each_archive has_hold_marker; }

# check_limit OPTION MINIMUM fails and sets limit_error if "ulimit OPTION" is below MINIMUM.
check_limit() {
	limit=$(ulimit "$1")
	[ "$limit" != unlimited ] && [ "$limit" -lt "$2" ] || return 0
	limit_error="pkgswarm: the peer is on hold, which needs 'ulimit $1' of $2, actual $limit"
	return 1
}

check_process_limit() {
	# shellcheck disable=SC3045 # bash and dash name the process limit differently.
	if ulimit -u >/dev/null 2>&1; then check_limit -u 256; else check_limit -p 256; fi
}

# can_start_program fails unless pkgswarm can reserve 2 GiB of address space, 256 MiB of data and its threads.
can_start_program() { check_limit -v 2097152 && check_limit -d 262144 && check_process_limit; }

fork_error="pkgswarm: too few free processes to check for withdrawals; raise 'ulimit -u'"

print_limit_error() { printf '%s\n' "$limit_error" >&2; }

# has_own_proc is false without /proc, and with that of another PID namespace. A subshell could not determine it.
has_own_proc=false
[ ! /proc/self/ -ef "/proc/$$" ] || has_own_proc=true

# enter_apt_directory PROCESS_ID changes to apt's working directory, or else to the root. The process is the one that
# apt has forked for its hooks. It runs them in /tmp, where any user can create the file of a relative APT_CONFIG or -c.
enter_apt_directory() {
	cd / || exit
	$has_own_proc && [ -n "$1" ] && [ "/proc/$1/cwd" -ef /tmp ] || return 0
	while read -r key value; do
		[ "$key" != PPid: ] || cd -P "/proc/$value/cwd" || break
	done <"/proc/$1/status"
} 2>/dev/null

# run_apt_config runs apt-config. If apt_id is the process ID of apt or apt-get, it adds the settings on that command
# line, which apt does not pass to an update's hooks.
apt_id=''
run_apt_config() {
	if [ -z "$apt_id" ] || ! $has_own_proc || [ ! -r "/proc/$apt_id/cmdline" ]; then
		apt-config "$@"
		return
	fi
	sed -znE '1{\,(^|/)apt(-get)?$,!q}; /^(-[oc]|--option|--config-file)$/{N;p;d}; /^(-[oc].|--(option|config-file)=)/p' \
		"/proc/$apt_id/cmdline" | xargs -0 apt-config "$@"
}

# print_configuration prints apt's settings as version 2 of its hook protocol does.
print_configuration() {
	echo 'VERSION 2'
	run_apt_config dump --no-empty --format='%F=%V%n'
	echo
}

# renew_copies updates the record of each archive whose state directory is not visible, or whose gateway has not yet
# proved a key. The caller defines run_program.
renew_copies() {
	if for_each_archive needs_new_copy && can_start_program; then
		run_program copy-overrides 2>/dev/null # The earlier copy applies if /etc is read-only.
	fi
}

print_saved_withdrawals() { for_each_archive print_withdrawn_list; }

# create_output_directory prints the path of a new directory with room for the largest list of withdrawn hashes.
# The working directory receives the files of "apt-get download", so it is writable if no other one is.
create_output_directory() {
	for parent in '@CACHE_DIRECTORY@' /dev/shm "${TMPDIR:-/tmp}" "$PWD"; do
		directory=$(exec mktemp -d -p "$parent") || continue
		printf '%262144s' '' >"$directory/probe" && rm "$directory/probe" && printf '%s\n' "$directory" && return
		rm -rf "$directory"
	done
	return 1
}

# download_list replaces the calling subshell with the download of url, and prints its messages.
# Each URL has its own apt-helper, because that has one queue for all ports of a host, which a hung server blocks.
download_list() {
	export LC_ALL=C PKGSWARM_USE_STOCK_METHOD=1
	exec timeout 4 /usr/lib/apt/apt-helper --config-file="$temporary_directory/apt.conf" \
		--option=Acquire::Retries=0 --option=Acquire::http::No-Cache=true \
		download-file "$url" "$output_directory/$list_count" </dev/null 2>&1
}

# for_each_missing_list runs list_command with each url of one archive whose list output_directory lacks.
for_each_missing_list() {
	while IFS= read -r url; do
		list_count=$((list_count + 1))
		[ -e "$output_directory/$list_count" ] || "$list_command"
	done <"$copy_directory/@LIST_URLS@"
}

start_download() { download_list & }
retry_download() { messages=$messages$(download_list); }

has_fork_error() {
	case $messages in
	*[Cc]'annot fork'* | *'Failed to fork'* | *'fork system call failed'* | *': fork: '*) return 0 ;;
	esac
	return 1
}

# format_settings converts the lines NAME=VALUE that affect a download to apt.conf. They are percent-encoded, except for
# the characters of that syntax. apt decodes a word without quotes.
format_settings() {
	LC_ALL=C sed -nE '/=$/d; /^(Acquire::|APT::Sandbox::|Dir=|Dir::Etc|Dir::Bin::[Mm]ethods::)/!d
		s/"/%22/g; s/#/%23/g; s,/,%2f,g; s/;/%3b/g; s/\[/%5b/g; s/[{]/%7b/g; s/[}]/%7d/g; s/=/ /; s/$/;/p'
}

# fetch_withdrawals SETTINGS prints the hashes that the servers list, for a machine on which pkgswarm cannot start.
# They are not signed, so they may only refuse a file. SETTINGS has a line NAME=VALUE for each setting of apt.
# It ends the calling subshell, with an error if the limit on processes has prevented a request.
fetch_withdrawals() {
	settings_text=$(printf '%s\n' "$1" | format_settings) || exit
	temporary_directory=$(create_output_directory) || exit $(($? != 1)) # A failed fork has another exit code than 1.
	trap 'rm -rf "$temporary_directory"' EXIT
	# The settings may have a proxy's password, which every user could read in a command line.
	umask 077
	printf '%s\n' "$settings_text" >"$temporary_directory/apt.conf"
	output_directory=$temporary_directory/lists
	mkdir "$output_directory" && chmod 711 "$temporary_directory" || exit
	chown _apt "$output_directory"
	list_count=0 list_command=start_download
	messages=$(exec 2>&1 && export LC_ALL=C && trap wait EXIT && for_each_archive for_each_missing_list)
	if has_fork_error; then
		messages='' list_command=retry_download
		for_each_archive for_each_missing_list
	fi
	for path in "$output_directory"/*; do
		! is_regular_file "$path" || head -c 1000000 "$path" | grep -xE '[0-9a-f]{64}'
	done
	! has_fork_error
	exit
} 2>/dev/null

# find_withdrawal HASH WITHDRAWALS sets refusal to the text for apt, or fails if no line of WITHDRAWALS has HASH.
# It starts no process either.
find_withdrawal() {
	case $newline$2 in
	*"$newline$1"*) ;;
	*) return 1 ;;
	esac
	saved_separators=$IFS IFS=$newline
	set -f
	for entry in $2; do
		[ "${entry#"$1"}" = "$entry" ] || break
	done
	set +f
	IFS=$saved_separators
	reason=${entry#"$1"}
	# The peer quotes a reason, but its user can write anything to the list.
	case $reason in ' ""' | *[[:cntrl:]]*) reason='' ;; esac
	refusal="the publisher has withdrawn this file${reason:+:}$reason"
}
