#!/bin/sh
# Written by "pkgswarm apt enable". Without pkgswarm, apt's own method runs.
[ -z "$PKGSWARM_USE_STOCK_METHOD" ] || exec '/usr/lib/apt/methods/@SCHEME@'
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'

is_installed() { [ -x '@PROGRAM@' ]; }

# filter_requests copies apt's messages, but answers each request for a withdrawn file on descriptor 3, if pkgswarm is
# installed. It answers one for Plain-Hashes with an empty file, as pkgswarm does after a failure: apt's own method could
# fail the update.
filter_requests() {
	withdrawals=$(print_saved_withdrawals) settings='' has_fetched='' is_download_only=''
	message='' uri='' hash='' is_index='' is_in_cache='' list_path='' hashes=''
	while IFS= read -r line; do
		message=$message$line$newline
		field=${line#Expected-}
		[ "$field" = "$line" ] || hashes=$hashes${field%%:*}-Hash:${field#*:}$newline
		case $line in
		'Config-Item: APT::Get::Download-Only='[1ty]*) is_download_only=1 ;;
		'Config-Item: '*) settings=$settings${line#* }$newline ;;
		'URI: '*) uri=${line#* } ;;
		'Expected-SHA256: '*) hash=${line#* } ;;
		'Index-File: true') is_index=1 ;;
		'Filename: '*_Plain-Hashes) list_path=${line#* } ;;
		'Filename: '*/archives/partial/*) is_in_cache=1 ;;
		'')
			[ -z "$is_index" ] && is_installed || hash=''
			is_unchecked=''
			# The hook asks the servers about the files that apt installs from its cache.
			if [ -n "$hash" ] && [ -z "$has_fetched" ] && { [ -z "$is_in_cache" ] || [ -n "$is_download_only" ]; }; then
				withdrawals=$withdrawals$newline$(fetch_withdrawals "$settings") && has_fetched=1 || is_unchecked=1
			fi
			if [ -n "$list_path" ] && [ -n "$hashes" ] && rm -f "$list_path" && (set -C && true >"$list_path"); then
				printf '201 URI Done\nURI: %s\nFilename: %s\nSize: 0\n%s\n' "$uri" "$list_path" "$hashes" >&3
			elif [ -n "$hash" ] && find_withdrawal "$hash" "$withdrawals"; then
				printf '400 URI Failure\nURI: %s\nMessage: pkgswarm: %s\n\n' "$uri" "$refusal" >&3
			elif [ -n "$is_unchecked" ]; then
				printf '400 URI Failure\nURI: %s\nMessage: pkgswarm: %s\n\n' "$uri" \
					"too few free processes to check for withdrawals; raise 'ulimit -u'" >&3
			else
				printf '%s' "$message"
			fi
			message='' uri='' hash='' is_index='' is_in_cache='' list_path='' hashes=''
			;;
		esac
	done
}

# apt waits forever for a method that exits before its capabilities, as this one does after a failed fork.
trap 'case $? in 0 | 100) ;; *) printf "100 Capabilities\nVersion: 1.0\n\n" ;; esac' EXIT
scheme='@SCHEME@'
if ! is_installed || ! can_start_program; then
	[ "${scheme#mirror}" = "$scheme" ] || exec '/usr/lib/apt/methods/@SCHEME@' # A mirror list only redirects.
	if ! is_installed || ! is_on_hold; then
		exec 3>&1
		# The first line is the filter's process ID. apt sees the method's exit only once the filter has ended too.
		{
			sh -c 'echo "$PPID"' || exit
			filter_requests
		} | {
			read -r filter_id
			trap 'kill -s PIPE "$filter_id" 2>/dev/null' EXIT # It also runs after a failed fork.
			'/usr/lib/apt/methods/@SCHEME@'
			exit
		}
		exit
	fi
	print_limit_error # apt's own method would end the hold.
fi
# apt starts its methods one at a time and waits for the capabilities of each, so they precede the program's start.
@PRINT_CAPABILITIES@
exec '@PROGRAM@' apt method '@SCHEME@'
