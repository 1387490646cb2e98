package e2e

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
)

const (
	relist       = "; write_release SHA256=sha256"
	detachedSign = "export_keys ed25519; run_gpg --local-user '<ed25519@test>' --output Release.gpg --detach-sign "
)

// suiteEdits holds shell commands that change a valid, unsigned suite. testdata/suite.sh defines their functions.
var suiteEdits = map[string]string{
	"valid": ":",

	"date-zone-z":        "set_field Date 'Mon, 05 Jan 2026 10:00:00 Z'",
	"date-zone-gmt":      "set_field Date 'Mon, 5 Jan 2026 10:00:00 GMT'",
	"date-zone-offset":   "set_field Date 'Mon, 05 Jan 2026 10:00:00 +0100'",
	"date-iso":           "set_field Date 2026-01-05T10:00:00Z",
	"date-missing":       "sed -i /^Date/d Release",
	"date-future":        "set_field Date 'Mon, 05 Jan 2099 10:00:00 UTC'",
	"date-future-offset": "set_field Date 'Mon, 05 Jan 2099 10:00:00 +0100'",
	"expiry-past":        "set_field Valid-Until 'Tue, 06 Jan 2026 10:00:00 UTC'",
	"expiry-zone-z":      "set_field Valid-Until 'Mon, 05 Jan 2099 10:00:00 Z'",
	"expiry-zone-zero":   "set_field Valid-Until 'Mon, 05 Jan 2099 10:00:00 -0000'",
	"expiry-zone-offset": "set_field Valid-Until 'Mon, 05 Jan 2099 10:00:00 +0100'",
	"expiry-zone-cet":    "set_field Valid-Until 'Mon, 05 Jan 2099 10:00:00 CET'",
	"expiry-no-zone":     "set_field Valid-Until 'Mon, 05 Jan 2099 10:00:00'",
	"expiry-no-weekday":  "set_field Valid-Until '05 Jan 2099 10:00:00 UTC'",
	"expiry-lowercase":   "set_field Valid-Until 'mon,  5 jan 2099 1:00:00 UTC'",
	"expiry-asctime":     "set_field Valid-Until 'Mon Jan  5 10:00:00 2099'",
	"expiry-rfc850":      "set_field Valid-Until 'Monday, 05-Jan-60 10:00:00 GMT'",

	"release-crlf":           `sed -i 's/$/\r/' Release`,
	"release-lowercase":      "sed -i s/^SHA256/sha256/ Release",
	"release-two-paragraphs": `printf '\nLabel: second\n' >>Release`,
	"release-leading-line":   `sed -i '1s/^/\n/' Release`,
	"release-md5":            "write_release MD5Sum=md5",
	"release-sha1":           "write_release SHA1=sha1",
	"release-sha512":         "write_release SHA512=sha512",
	"release-all-hashes":     "write_release MD5Sum=md5 SHA1=sha1 SHA256=sha256 SHA512=sha512",
	"release-wrong-sha512":   "write_release SHA256=sha256 SHA512=b2",
	"release-wrong-md5":      `write_release SHA256=sha256 MD5Sum=md5; sed -i '$s/^ ..../ 0000/' Release`,

	"index-gzip":            "gzip -k $packages" + relist + "; rm $packages",
	"index-only-xz-listed":  "xz $packages" + relist,
	"index-lzma":            "xz -k --format=lzma $packages" + relist + "; rm $packages",
	"index-lz4":             "lz4 -q $packages $packages.lz4" + relist + "; rm $packages",
	"index-plain-missing":   "xz -k $packages" + relist + "; rm $packages",
	"index-sha512-xz":       "xz -k $packages; write_release SHA512=sha512; rm $packages",
	"index-xz-missing":      "xz -k $packages" + relist + "; rm $packages.xz",
	"index-missing":         "rm $packages",
	"index-modified":        "sed -i 's/Version: 1/Version: 2/' $packages",
	"index-crlf":            `sed -i 's/$/\r/' $packages` + relist,
	"index-no-package-name": "sed -i /^Package:/d $packages" + relist,
	"package-missing":       "rm $package",
	"package-modified":      "echo CONTENT >$package",
	"package-no-hash":       "sed -i /^SHA256/d $packages" + relist,
	"package-md5":           `sed -i "s/^SHA256.*/MD5sum: $(print_hash md5 $package)/" $packages` + relist,
	"package-sha512":        `sed -i "s/^SHA256.*/SHA512: $(print_hash sha512 $package)/" $packages` + relist,
	"package-wrong-sha512":  `sed -i "s/^SHA256.*/SHA512: $(print_hash b2 $package)/" $packages` + relist,
	"package-wrong-md5":     `echo "MD5sum: $(print_hash md5 Release)" >>$packages` + relist,

	"digest-sha1":      "sign_release rsa2048 --digest-algo SHA1",
	"digest-ripemd160": "sign_release rsa2048 --digest-algo RIPEMD160",
	"digest-sha224":    "sign_release rsa2048 --digest-algo SHA224",
	"digest-sha384":    "sign_release rsa2048 --digest-algo SHA384",
	"key-rsa1024":      "sign_release rsa1024",
	"key-dsa":          "sign_release dsa1024 --digest-algo SHA256",
	"key-nistp256":     "sign_release nistp256",
	"key-brainpool":    "sign_release brainpoolP256r1",
	"key-secp256k1":    "sign_release secp256k1",
	"key-sha1-binding": "sign_release sha1 --digest-algo SHA256",
	"key-subkey":       "sign_release subkey",
	"key-weak-primary": "sign_release weak-primary",
	"key-expired":      "sign_release expired --faked-system-time 20200601T000000",
	"key-revoked":      "sign_release revoked; export_revocation",
	"key-unknown":      "sign_release other; export_keys ed25519",
	"keyring-empty":    "sign_release ed25519; export_keys",
	"keyring-several":  "sign_release ed25519; export_keys dsa1024 expired secp256k1 ed25519 other",
	"keyring-armored": "sign_release ed25519; cd ../../..; rm keyring.gpg; " +
		`for key in other ed25519; do run_gpg --armor --export "<$key@test>"; done >keyring.asc; cd -`,

	"signature-expired":     "sign_release ed25519 --faked-system-time 20200601T000000 --default-sig-expire 1d",
	"signature-future":      "sign_release ed25519 --faked-system-time 20370101T000000",
	"signature-and-unknown": "sign_release other --local-user '<ed25519@test>'; export_keys ed25519",
	"signature-and-weak":    "sign_release rsa1024 --local-user '<ed25519@test>'; export_keys rsa1024 ed25519",
	"signature-and-expired": "sign_release expired --local-user '<ed25519@test>' --faked-system-time " +
		"20200601T000000; " +
		"export_keys expired ed25519",
	"signature-and-bad": detachedSign + "--armor Release; export_keys ed25519 other; " +
		"run_gpg --local-user '<other@test>' --armor --detach-sign <$packages >>Release.gpg",
	"signature-missing":      "export_keys ed25519",
	"signature-modified":     "sign_release ed25519; sed -i 's/10:00:00/11:00:00/' Release InRelease",
	"signature-crlf":         `sign_release ed25519; sed -i 's/$/\r/' InRelease`,
	"signature-comment":      "sign_release ed25519 --comment text",
	"signature-text-before":  "sign_release ed25519; sed -i '1i Label: unsigned' InRelease",
	"signature-text-after":   "sign_release ed25519; echo 'Label: unsigned' >>InRelease",
	"signature-line-after":   "sign_release ed25519; echo >>InRelease",
	"signature-wrong-header": "sign_release ed25519; sed -i 's/^Hash: .*/Hash: SHA384/' InRelease",
	"detached-armored":       detachedSign + "--armor Release",
	"detached-binary":        detachedSign + "Release",
	"detached-text-after":    detachedSign + "--armor Release; echo text >>Release.gpg",
	"detached-modified":      detachedSign + "--armor Release; set_field Label modified",
	"detached-concatenated": detachedSign + "--armor Release; export_keys other; " +
		"run_gpg --local-user '<other@test>' --armor --detach-sign <Release >>Release.gpg",
}

const suiteScriptFormat = `. %q; mkdir %s; cd %[2]s
package=../../pool/p_1_amd64.deb packages=main/binary-amd64/Packages
write_packages` + relist + `
%s
complete_suite; chmod -R a+rX ../../..`

// aptScriptFormat takes the name of a suite's directory, its keyring and its URL.
const aptScriptFormat = `mkdir -p /tmp/%s/lists/partial; cd /tmp/%[1]s
echo 'deb [arch=amd64 signed-by=%s] %s s main' >sources.list
set -- -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD" \
	-o Acquire::http::Proxy=DIRECT -o APT::Architecture=amd64 -o APT::Sandbox::User=root
apt-get "$@" update
apt-get "$@" download p`

// createSuites returns a directory with one subdirectory for each of suiteEdits.
func (s *swarm) createSuites() string {
	// The path of gpg-agent's socket must be short.
	directory, err := os.MkdirTemp("", "suites")
	s.requireNoError(err)
	s.t.Cleanup(func() { os.RemoveAll(directory) })
	runScript := func(script string) {
		command := testbed.NewCommand(context.WithoutCancel(s.ctx), "sh", "-ec", script)
		command.Dir = directory
		command.Env = append(command.Env, "GNUPGHOME="+filepath.Join(directory, "gpg"))
		_, err := s.Router.RunCommand(command)
		s.requireNoError(err)
	}
	functionsPath, err := filepath.Abs("testdata/suite.sh")
	s.requireNoError(err)
	defer runScript("gpgconf --kill gpg-agent")
	runScript(fmt.Sprintf(". %q; chmod 755 .; mkdir -m 700 gpg; create_keys", functionsPath))
	for name, edit := range suiteEdits {
		runScript(fmt.Sprintf(suiteScriptFormat, functionsPath, name, edit))
	}
	return directory
}

func TestPublishAcceptsExactlyTheSuitesThatBothAptVersionsAccept(t *testing.T) {
	if err := testbed.CheckDebianRootSupport(); err != nil {
		t.Skip(err)
	}
	s := startSwarm(t, testbed.Config{})
	directory := s.createSuites()
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	var roots []*testbed.DebianRoot
	for _, suite := range testbed.DebianSuites {
		root, err := testbed.NewDebianRoot(s.ctx, suite, t.TempDir(), directory)
		s.requireNoError(err)
		roots = append(roots, root)
	}
	compareDecisions := func(ctx context.Context, _ int, name string) error {
		keyrings, _ := filepath.Glob(filepath.Join(directory, name, "keyring.*"))
		script := fmt.Sprintf(aptScriptFormat, name, keyrings[0], server.URL+"/"+name+"/archive")
		_, apt2Err := s.Router.RunCommand(roots[0].NewShellCommand(ctx, script))
		_, apt3Err := s.Router.RunCommand(roots[1].NewShellCommand(ctx, script))
		archiveDirectory := filepath.Join(directory, name, "archive")
		_, publishErr := s.Origin.RunCommand(ctx, "publish", "--dry-run", "--keyring", keyrings[0], archiveDirectory)
		t.Logf(
			"%s: accepted by apt 2.6 %t, apt 3 %t, publish %t",
			name,
			apt2Err == nil,
			apt3Err == nil,
			publishErr == nil,
		)
		if (publishErr == nil) != (apt2Err == nil && apt3Err == nil) {
			t.Errorf(
				"%s: unexpected decisions\napt 2.6: %v\napt 3: %v\npublish: %v",
				name,
				apt2Err,
				apt3Err,
				publishErr,
			)
		}
		return nil
	}
	s.requireNoError(parallel.ForEachLimited(s.ctx, 4, slices.Sorted(maps.Keys(suiteEdits)), compareDecisions))
}
