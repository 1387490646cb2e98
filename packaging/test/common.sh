#!/bin/bash
# Functions shared by the system tests.

# wait_until COMMAND... repeats the command until it succeeds, for up to 60 s.
wait_until() {
	local deadline=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		if ((SECONDS > deadline)); then
			echo "timeout: $*" >&2
			return 1
		fi
		sleep 0.1
	done
}

# has_generation STATE_DIRECTORY [GENERATION] succeeds if the daemon has reached the generation.
has_generation() {
	(($(pkgswarm status --state-directory "$1" --json | jq .generation) + 0 >= ${2:-1}))
}

# create_archive DIRECTORY GNUPG_DIRECTORY creates a signed reprepro archive, with its public key in key.gpg.
create_archive() {
	export GNUPGHOME=$2
	mkdir -p "$1/conf"
	mkdir -m 700 "$GNUPGHOME"
	gpg --quiet --batch --passphrase '' --quick-gen-key test@lanthorn.example ed25519 sign never
	gpg --quiet --export >"$1/key.gpg"
	printf '%s\n' 'Origin: Lanthorn' 'Codename: stable' 'Architectures: amd64' 'Components: main' 'SignWith: yes' >"$1/conf/distributions"
}
