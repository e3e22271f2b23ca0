package analyze

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog/catalogtest"
)

func TestATriggerNotifiesInItsOwnStore(t *testing.T) {
	c, _ := catalogtest.Load(t, `CREATE TABLE orders (id int); CREATE TABLE events (id int);
		CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (NEW.id); RETURN NEW; END $$;
		CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('c', ''); RETURN NEW; END $$;
		CREATE TRIGGER announce AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION announce();
		CREATE TRIGGER wake AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION wake()`)
	for sql, besideOrders := range map[string]bool{
		`INSERT INTO orders VALUES (1)`:                              false,
		`INSERT INTO orders VALUES (1) RETURNING pg_notify('d', '')`: true,
	} {
		found, err := NewCache(c).Get(sql, public)
		require.NoError(t, err)
		assert.True(t, found[0].Notifies && found[0].NotifiesBeside(c.Lookup(public, "", "events")), sql)
		assert.Equal(t, besideOrders, found[0].NotifiesBeside(c.Lookup(public, "", "orders")), sql)
	}
}
