# packaging/build sets the variables.
name: pkgswarm
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
maintainer: ${MAINTAINER}
section: admin
priority: optional
description: |-
  peer-to-peer distribution of a Debian archive for apt
  pkgswarm lets machines download packages from each other instead of from
  mirrors. Unmodified apt talks to a local gateway, and falls back to its mirror
  when the gateway has no answer. Every byte is checked against a signed index.

  This package contains the peer, the tracker and the origin.
depends:
  - adduser
  - debconf (>= 0.5) | debconf-2.0
recommends:
  - ca-certificates

contents:
  - {src: "${BINARY}", dst: /usr/bin/pkgswarm, expand: true}
  - {src: "packaging/config/*.toml", dst: /etc/pkgswarm/, type: config}
  - {dst: /etc/pkgswarm/peer.toml.d, type: dir}
  - {src: "packaging/systemd/pkgswarm-*", dst: /lib/systemd/system/}
  - {src: packaging/systemd/common.conf, dst: /lib/systemd/system/pkgswarm-.service.d/10-common.conf}
  - {src: packaging/systemd/archive.conf, dst: /lib/systemd/system/pkgswarm-peer@.service.d/20-archive.conf}
  - {src: packaging/systemd/serve.conf, dst: /lib/systemd/system/pkgswarm-serve.service.d/20-origin.conf}
  - {src: "${STAGING_DIRECTORY}/man/*", dst: /usr/share/man/man1/, expand: true}
  - {src: "${STAGING_DIRECTORY}/doc", dst: /usr/share/doc/pkgswarm, type: tree, expand: true}
  - {src: packaging/prometheus/alerts.yml, dst: /usr/share/doc/pkgswarm/examples/alerts.yml}
  - {src: "${STAGING_DIRECTORY}/completion.bash", dst: /usr/share/bash-completion/completions/pkgswarm, expand: true}
  - {src: "${STAGING_DIRECTORY}/completion.zsh", dst: /usr/share/zsh/vendor-completions/_pkgswarm, expand: true}
  - {src: "${STAGING_DIRECTORY}/completion.fish", dst: /usr/share/fish/vendor_completions.d/pkgswarm.fish, expand: true}
  - {src: packaging/debian/lintian-overrides, dst: /usr/share/lintian/overrides/pkgswarm}
umask: 0o022

scripts:
  postinstall: packaging/debian/postinst
  preremove: packaging/debian/prerm
  postremove: packaging/debian/postrm

deb:
  compression: xz
  scripts:
    config: packaging/debian/config
    templates: packaging/debian/templates
