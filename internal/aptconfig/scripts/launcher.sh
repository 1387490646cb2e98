#!/bin/sh
# Written by "pkgswarm apt enable". Without pkgswarm, apt's own method runs.
[ -z "$PKGSWARM_USE_STOCK_METHOD" ] || exec '/usr/lib/apt/methods/@SCHEME@'
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'

is_installed() { [ -x '@PROGRAM@' ]; }

is_checked_by_hook() { [ -n "$is_in_cache" ] && [ -n "$is_apt_command" ] && [ -n "$has_hook" ] && [ -z "$may_skip_hook" ]; }

# needs_fetch succeeds unless another script asks the servers about the request: the hook for a file that apt installs
# from its cache, or the launcher of the mirror list that has redirected it.
needs_fetch() {
	! is_checked_by_hook || return
	[ "$scheme" != "$source_scheme" ] || return 0
	case $settings in
	*Dir::Bin::[Mm]ethods::"$source_scheme"=/../*'@SCRIPT_DIRECTORY@/mirror'*) return 1 ;;
	esac
}

# add_fetched_withdrawals sets has_fetched unless a fork fails, which ends the shell except in "command eval".
# Under a low process limit, the methods of one apt hold a lock on descriptor 4, which only its user can open.
# Otherwise, or without /proc, flock fails at once.
add_fetched_withdrawals() {
	check_process_limit || command exec 4<"/proc/$PPID/fd"
	# shellcheck disable=SC2016 # eval expands them.
	command eval 'flock 4; withdrawals=$withdrawals$newline$(fetch_withdrawals "$settings")' && has_fetched=1
	exec 4<&-
} 2>/dev/null

# download_for_hash downloads the requested file, whose index has only a SHA-512 hash, and prints its SHA-256 hash or
# the error. apt's own method then finds the file complete. It ends the calling subshell.
download_for_hash() {
	temporary_directory=$(create_output_directory) || exit
	trap 'rm -rf "$temporary_directory"' EXIT
	printf '%s\n' "$settings" | format_settings >"$temporary_directory/apt.conf" || exit
	messages=$(PKGSWARM_USE_STOCK_METHOD=1 /usr/lib/apt/apt-helper --config-file="$temporary_directory/apt.conf" \
		download-file "$uri" "$output_path" "SHA512:$sha512_hash" </dev/null 2>&1) || {
		printf '%s\n' "$messages" | grep -m 1 '^E: '
		exit 1
	}
	[ -f "$output_path" ] && sha256sum <"$output_path" | cut -c 1-64 || exit
	[ ! -L "$output_path" ] || rm "$output_path" # apt-helper links the file of a local source.
	exit
}

# compute_missing_hash sets hash, or else download_error, if the request may be for a withdrawn file.
compute_missing_hash() {
	[ -n "$has_fetched" ] || add_fetched_withdrawals
	[ -n "$has_fetched" ] || is_unchecked=1
	case $withdrawals in
	*[0-9a-f]*) hash=$(download_for_hash) || download_error=${hash:-pkgswarm: cannot hash the file} hash='' ;;
	esac
}

# find_alternates sets alternates to a line for the package at each server of the swarm, if the lists of its source
# are ahead of the mirror. It fails otherwise, and for apt's second request. It starts no process.
find_alternates() {
	alternates=''
	case $uri in "$source_uri"*) ;; *) return 1 ;; esac
	case $redirected_hashes in *"$hash"*) return 1 ;; esac
	# A record has no credentials.
	public_uri=$source_uri authority=${source_uri#*//} authority=${authority%%/*}
	[ "$authority" = "${authority#*@}" ] || public_uri=$source_scheme://${source_uri#*@}
	for record_path in '@AHEAD_PREFIX@'*; do
		{ [ -z "$alternates" ] && is_regular_file "$record_path"; } || continue
		recorded_uri=''
		while read -r key value; do
			[ "$key" != source ] || recorded_uri=$value
			[ "$key $recorded_uri" != "server $public_uri" ] ||
				alternates="$alternates ${value%/}/.pkgswarm/objects/${hash%"${hash#??}"}/$hash$newline"
		done <"$record_path"
	done
	[ -n "$alternates" ] && redirected_hashes="$redirected_hashes $hash"
}

# filter_requests copies apt's messages, but answers each request for a withdrawn file on descriptor 3, if pkgswarm is
# installed. It answers one for Plain-Hashes with an empty file, as pkgswarm does after a failure: apt's own method could
# fail the update. It gives apt the servers of the swarm as alternates for a package that the mirror may lack.
filter_requests() {
	settings='' has_fetched='' is_apt_command='' has_hook='' may_skip_hook='' redirected_hashes=''
	message='' uri='' hash='' sha512_hash='' is_index='' is_in_cache='' list_path='' hashes='' source_scheme='' source_uri=''
	while IFS= read -r line; do
		message=$message$line$newline
		field=${line#Expected-}
		[ "$field" = "$line" ] || hashes=$hashes${field%%:*}-Hash:${field#*:}$newline
		[ "${line#Filename: }" = "$line" ] || output_path=${line#* }
		case $line in
		'Config-Item: APT::Get::Download-Only='[1ty]* | 'Config-Item: D'[Pp]'kg::Chroot-Directory='*) may_skip_hook=1 ;;
		'Config-Item: D'[Pp]'kg::Pre-Install-Pkgs::='*/check-withdrawals*) has_hook=1 ;;
		'Config-Item: Binary=apt' | 'Config-Item: Binary=apt-get') is_apt_command=1 ;;
		'Config-Item: '*) settings=$settings${line#* }$newline ;;
		'URI: '*) uri=${line#* } ;;
		'Target-Repo-URI: '*) source_uri=${line#* } source_scheme=${source_uri%%:*} ;;
		'Expected-SHA256: '*) hash=${line#* } ;;
		'Expected-SHA512: '*) sha512_hash=${line#* } ;;
		'Index-File: true') is_index=1 ;;
		'Filename: '*_Plain-Hashes) list_path=${line#* } ;;
		'Filename: '*/archives/partial/*) is_in_cache=1 ;;
		'')
			[ -z "$is_index" ] && is_installed || hash='' sha512_hash=''
			is_unchecked='' download_error=''
			if [ -z "$hash" ] && [ -n "$sha512_hash" ] && [ "${scheme#mirror}" = "$scheme" ] && ! is_checked_by_hook; then
				compute_missing_hash
			fi
			if [ -n "$hash" ] && [ -z "$has_fetched" ] && needs_fetch; then
				add_fetched_withdrawals
				[ -n "$has_fetched" ] || is_unchecked=1
			fi
			if [ -n "$is_index" ] && [ -n "$list_path" ] && [ -n "$hashes" ] && rm -f "$list_path" && (set -C && true >"$list_path"); then
				printf '201 URI Done\nURI: %s\nFilename: %s\nSize: 0\n%s\n' "$uri" "$list_path" "$hashes" >&3
			elif [ -n "$hash" ] && find_withdrawal "$hash" "$withdrawals"; then
				[ ! -e "$output_path" ] || rm -f "$output_path"
				printf '400 URI Failure\nURI: %s\nMessage: pkgswarm: %s\n\n' "$uri" "$refusal" >&3
			elif [ -n "$download_error" ]; then
				printf '400 URI Failure\nURI: %s\nMessage: %s\n\n' "$uri" "${download_error#E: }" >&3
			elif [ -n "$is_unchecked" ]; then
				printf '400 URI Failure\nURI: %s\nMessage: %s\nTransient-Failure: true\n\n' "$uri" "$fork_error" >&3
			elif [ -n "$hash" ] && [ -n "$source_uri" ] && find_alternates; then
				printf '103 Redirect\nURI: %s\nNew-URI: %s\nAlternate-URIs:%s\n' "$uri" "$uri" "$alternates" >&3
			else
				printf '%s' "$message"
			fi
			message='' uri='' hash='' sha512_hash='' is_index='' is_in_cache='' list_path='' hashes='' source_scheme='' source_uri=''
			;;
		esac
	done
}

# apt waits forever for a method that exits before its capabilities, as this one does after a failed fork.
trap 'case $? in 0 | 100) ;; *) printf "100 Capabilities\nVersion: 1.0\n\n" ;; esac' EXIT
scheme='@SCHEME@'
if ! is_installed || ! can_start_program; then
	if [ "${scheme#mirror}" != "$scheme" ] && { ! is_installed || is_on_hold; }; then
		exec '/usr/lib/apt/methods/@SCHEME@' # A mirror list only redirects.
	elif ! is_installed || ! is_on_hold; then
		withdrawals=$(print_saved_withdrawals)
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
