package peer

import (
	"errors"
	"testing"

	"pkgswarm/internal/daemon/config"
)

func TestInvalidSiteSettingIsRefusedByItsKey(t *testing.T) {
	for _, test := range []struct{ name, network, cache, expectedKey string }{
		{name: "berlin", network: "10.0.0.0/8", cache: "cache.example:9978"},
		{network: "fc00::/7", cache: "[fd00::1]:9978"},
		{name: "berlin ", expectedKey: "site"},
		{network: "0.0.0.0/0", expectedKey: "site-network"},
		{network: "2000::/3", expectedKey: "site-network"},
		{network: "169.254.0.0/16", expectedKey: "site-network"},
		{network: "::ffff:10.0.0.0/104", expectedKey: "site-network"},
		{cache: "cache.example", expectedKey: "site-cache"},
		{cache: ":9978", expectedKey: "site-cache"},
		{cache: "cache.example:80", expectedKey: "site-cache"},
		{cache: "http://cache.example:9978", expectedKey: "site-cache"},
	} {
		settings := NewDefaultConfig()
		settings.Site, settings.SiteCache = test.name, test.cache
		if test.network != "" {
			if err := settings.SiteNetworks.Set(test.network); err != nil {
				t.Fatal(err)
			}
		}
		err := settings.validate()
		if refusal, _ := errors.AsType[config.ValueError](err); refusal.Key != test.expectedKey {
			t.Errorf("%+v: actual error %v", test, err)
		}
	}
}
