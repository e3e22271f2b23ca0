package foreignkey_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Each case of the file is a transaction. A line that ends in "-- refused: name" must get 0A000 with that name, and ends it.
func TestKeysThatMeetGetPostgreSQLsOrderOrARefusal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"a", "b", "c"}})
	routed, reference := c.Connect(0), pgtest.Connect(t, pgtest.Start(t).DSN)
	cases := strings.Split(read(t, "order.sql"), "-- case: ")
	exec(t, routed, cases[0])
	exec(t, reference, cases[0])
	for _, g := range []string{"b", "c"} {
		c.Run("group", "create", g, "--owner", "team", "--tables", g+"_*")
	}
	for _, command := range []string{"move", "flip"} {
		forEachGroup(c, command)
		for _, text := range cases[1:] {
			name, script, _ := strings.Cut(strings.TrimSpace(text), "\n")
			for sql := range strings.SplitSeq("BEGIN\n"+script+"\nROLLBACK", "\n") {
				got := outcome(t.Context(), routed, sql)
				if _, named, refused := strings.Cut(sql, "-- refused: "); refused {
					assert.Regexp(t, `^`+sqlstate.Unsupported+` .*"`+named+`"`, got, "after %s, %s", command, name)
				} else {
					assert.Equal(t, outcome(t.Context(), reference, sql), got, "after %s, %s: %s", command, name, sql)
				}
			}
		}
	}
}

func TestAParentsTriggerNeverSeesChildrenThatPostgreSQLHasRemoved(t *testing.T) {
	c := start(t)
	c.Run("move", "b", "--to", "b")
	routed := c.Connect(0)
	exec(t, routed, `INSERT INTO a_plain VALUES (1), (2), (3); INSERT INTO b_cascade VALUES (1, 1); INSERT INTO b_no_action VALUES (3, 3);
		CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN INSERT INTO b_log SELECT count(*) FROM b_cascade WHERE p = OLD.id; RETURN NULL; END $$;
		CREATE FUNCTION drop_children() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN DELETE FROM b_no_action WHERE p = OLD.id; RETURN NULL; END $$;
		CREATE TRIGGER look AFTER DELETE ON a_plain FOR EACH ROW EXECUTE FUNCTION count_children()`)
	const refused = `^` + sqlstate.Unsupported + ` trigger "look"`
	assert.Regexp(t, refused, outcome(t.Context(), routed, `DELETE FROM a_plain WHERE id = 1`))
	exec(t, routed, `DELETE FROM a_plain WHERE id = 2`)
	exec(t, routed, `CREATE OR REPLACE TRIGGER look AFTER DELETE ON a_plain FOR EACH ROW EXECUTE FUNCTION drop_children()`)
	assert.Regexp(t, refused, outcome(t.Context(), routed, `DELETE FROM a_plain WHERE id = 3`))
}
