package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
)

const testSecret = "0123456789abcdef0123456789abcdef"

// example writes the shipped example, with one change, and the private files that it names.
func example(t *testing.T, old, replacement string) (path string) {
	t.Helper()
	text, err := os.ReadFile("../../../packaging/cluster.example.yaml")
	require.NoError(t, err)
	require.Contains(t, string(text), old)
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "secret"), []byte(testSecret+"\r\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "shared.password"), []byte("p@ss word\n"), 0o600))
	path = filepath.Join(dir, "cluster.yaml")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), old, replacement, 1)), 0o600))
	require.NoError(t, os.Chmod(path, 0o644))
	return path
}

func TestSecretsComeFromTheirFiles(t *testing.T) {
	c, err := config.Load(example(t, "", ""))
	require.NoError(t, err)
	require.Equal(t, secret.Secret(testSecret), c.Secret)
	require.Equal(t, "postgres://cleave:p%40ss%20word@db.example.com:5432/shop?sslmode=verify-full", c.Stores[0].External)
	require.Len(t, c.Members(), 12)
}

func TestAnExternalStoreMayListSeveralHosts(t *testing.T) {
	for _, hosts := range []string{"db1.example.com:5432,db2.example.com:5433", "a:5433,b", "a,b:5433", "[fd00::1]:5433,[fd00::2]", "a,[fd00::2]:5433"} {
		c, err := config.Load(example(t, "postgres://cleave@db.example.com:5432/shop?sslmode=verify-full", "'postgres://cleave@"+hosts+"/shop'"))
		require.NoError(t, err)
		require.Equal(t, "postgres://cleave:p%40ss%20word@"+hosts+"/shop", c.Stores[0].External)
	}
}

func TestSettingsKeepTheirSpelling(t *testing.T) {
	c, err := config.Load(example(t, "shared_buffers: 8GB", "{jit: off, random_page_cost: 1.10, log_file_mode: 0600}"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"jit": "off", "random_page_cost": "1.10", "log_file_mode": "0600"}, c.Stores[1].Settings)
}

func TestASecretFileThatAllCanReadIsRefused(t *testing.T) {
	path := example(t, "", "")
	require.NoError(t, os.Chmod(filepath.Join(filepath.Dir(path), "secret"), 0o644))
	_, err := config.Load(path)
	require.ErrorContains(t, err, "cluster.yaml:4: every user can read")
}

func TestEachMistakeIsReportedWithItsLine(t *testing.T) {
	for _, tc := range []struct{ old, replacement, want string }{
		{"version: 1", "version: 2", ":2: this cleave reads version 1"},
		{"version: 1", "version: one", ":2: expected a whole number"},
		{"database: shop", "database:", ":3: database is missing"},
		{"database: shop", "database: shop\ndatabase: other", `:4: mapping key "database" already defined`},
		{"secret_file: secret", "secret: " + testSecret, ":4: every user can read this file"},
		{"secret_file: secret", "secret_file: shared.password", ":4: the secret must have at least"},
		{"secret_file: secret", "secret_file: absent", ":4: open "},
		{"secret_file: secret", "secret_file: ~/secret", ":4: no shell reads this file"},
		{"dir: /", "dir: $HOME/", ":14: no shell reads this file"},
		{"database: shop", "database: shop\npool: {size: 040}", ":4: YAML reads 040 as 32"},
		{"db.example.com:5432", "%2Fvar%2Frun%2Fpostgresql", ":8: external names a Unix socket"},
		{"db.example.com:5432/shop?", "/shop?host=/tmp&", ":8: external names a Unix socket"},
		{"routers:", "router:", `:18: unknown key "router"; here the keys are version, database,`},
		{"  - name: orders", "\t- name: orders", ":10: found a tab character that violates indentation; line 10 is indented with a tab"},
		{"version: 1", "version:\u00a01", ":3: mapping values are not allowed in this context; line 2 has a no-break space"},
		{"name: orders\n", "name: shared\n", ":10: the store shared is already used on line 7"},
		{"name: orders\n", "name: Orders\n", `:10: "Orders" is not a valid name`},
		{"cleave@db", "cleave:" + testSecret + "@db", ":8: give the password in the URL or in password_file"},
		{"postgres://cleave@db", "host=db password=" + testSecret + " ", ":8: external must look like"},
		{"shared_buffers: 8GB", "- shared_buffers", ":12: expected lines of the form"},
		{"      - {name: orders-3", "      # {name: orders-3", ":13: 2 nodes survive no more failures than 1"},
		{"      - {name: orders-3", "      - # {name: orders-3", ":16: this list item is empty"},
		{"b.example.com:7500", "a.example.com:7500", ":15: the address a.example.com:7500 is already used on line 14"},
		{"b.example.com:7500", "b.example.com", ":15: postgres must be HOST:PORT"},
		{"b.example.com:7500", "b.example.com:75000", ":15: postgres must be HOST:PORT"},
		{"b.example.com:7501", "0.0.0.0:7501", ":15: other members call this address"},
		{"b.example.com:7501", "localhost:7501", ":15: the machine on line 14 cannot call a loopback address"},
		{"name: mover-2", "name: router-1", ":28: the name router-1 is already used on line 19"},
		{"name: router-2,", "name: router-2, tls_cert: x,", ":20: give both tls_cert and tls_key"},
		{"/cleave/control-1", "/cleave/orders-1/", ":31: the directory a.example.com:/var/lib/cleave/orders-1 is already used on line 14"},
		{", dir: /var/lib/cleave/control-2", "", ":32: dir is missing"},
		{"movers:", "---\nmovers:", ":26: a second YAML document"},
	} {
		t.Run(tc.want, func(t *testing.T) {
			_, err := config.Load(example(t, tc.old, tc.replacement))
			require.ErrorContains(t, err, "cluster.yaml"+tc.want)
			require.NotContains(t, err.Error(), testSecret[:7])
		})
	}
}
