package differential_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The guest may read the views and none of their tables.
func TestViewsAreReadAsTheirOwners(t *testing.T) {
	p := newPair(t, read(t, "owners.sql"))
	p.move("billing", "private.invoices", "east")
	p.must(`SET ROLE guest`)
	t.Run("answers", func(t *testing.T) {
		for _, sql := range lines(t, "guest.sql") {
			p.inEachMode(func() {
				want, _ := p.compare(t, statement{sql: sql, ordered: strings.HasSuffix(sql, "-- ordered")})
				assert.Equal(t, strings.HasSuffix(sql, "-- fails"), want.Error != "", "%s: %s", sql, want.Error)
			})
		}
	})
	t.Run("nothing else shows", func(t *testing.T) {
		for _, sql := range []string{
			`EXPLAIN (VERBOSE) TABLE billed`,
			`EXPLAIN (VERBOSE) SELECT * FROM mine JOIN guest.picks USING (id)`,
			`SELECT guest.look_around() FROM billed`,
			`SELECT FROM mine WHERE guest.tell(name)`,
			`SELECT FROM billed JOIN guest.picks p USING (id) WHERE guest.pry(p.id)`,
		} {
			p.inEachMode(func() {
				got, _ := p.ask(p.routed, statement{sql: sql})
				assert.NotContains(t, strings.Join(append(got.Rows, *p.notices...), " "), "hidden", sql)
			})
		}
		assert.Contains(t, *p.notices, "name 2", "the guest's functions have run")
	})
	t.Run("the guest's operators do not change the view", func(*testing.T) {
		p.must(`CREATE FUNCTION guest.yes(name, name) RETURNS bool LANGUAGE sql IMMUTABLE RETURN true;
			CREATE OPERATOR guest.= (leftarg = name, rightarg = name, function = guest.yes); SET search_path = guest, pg_catalog, public`)
		p.inEachMode(func() { p.same(`TABLE mine`, `SELECT * FROM mine WHERE id = 1`) })
		p.must(`RESET search_path`)
	})
	t.Run("changes of privileges and owners", func(*testing.T) {
		for _, ddl := range []string{
			`REVOKE SELECT ON private.invoices FROM keeper`,
			`GRANT USAGE ON SCHEMA private TO guest; GRANT SELECT ON private.invoices, private.customers TO guest`,
			`CREATE ROLE heir BYPASSRLS; REASSIGN OWNED BY keeper TO heir; GRANT SELECT ON private.invoices, private.customers TO heir;
				GRANT USAGE ON SCHEMA private TO heir; DROP OWNED BY keeper; DROP ROLE keeper`,
		} {
			p.must(`RESET ROLE; ` + ddl + `; SET ROLE guest`)
			p.inEachMode(func() { p.same(`TABLE billed`) })
			p.inEachMode(func() { p.same(`TABLE mine`) })
		}
	})
	t.Run("only a router may read as an owner", func(t *testing.T) {
		_, err := p.ask(p.routed, statement{sql: `DO $$ BEGIN
			EXECUTE 'SELECT cle' || $q$ave.read_as('', 'heir', '', 'SELECT max(card) FROM private.customers', '{}')$q$; END $$`})
		require.ErrorContains(t, err, "only a cleave router")
	})
}
