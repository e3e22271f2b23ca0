package checkouts_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func sabotage(when, body string) string {
	return `CREATE FUNCTION @sabotage() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NEW; END $$;
		CREATE TRIGGER sabotage ` + when + ` FOR EACH ROW EXECUTE FUNCTION @sabotage()`
}

// plants are the mistakes that a router might make. Each is a change to the subject's schema, or else a client that
// postpones its updates of stock with no further thought.
var plants = []struct {
	name, with, sql string
	broken          []string
}{
	{
		"a duplicate key is found only at COMMIT", "kind=peek",
		"DROP INDEX @once; ALTER TABLE @purchase ADD CONSTRAINT @once UNIQUE (key) DEFERRABLE INITIALLY DEFERRED", []string{answers},
	},
	{"stock is oversold", "kind=peek,update=unguarded", "ALTER TABLE @stock DROP CONSTRAINT @stock_available_check", []string{answers}},
	{
		"an update counts twice", "kind=peek",
		sabotage("BEFORE UPDATE ON @stock", "IF OLD.reserved = 0 THEN NEW.reserved := 2 * NEW.reserved; END IF"), []string{stored, sums},
	},
	{"now() is read too late", "kind=peek", "ALTER TABLE @invoice ALTER made_at SET DEFAULT clock_timestamp()", []string{stored}},
	{
		"a returned default is not the stored one", "kind=peek,defaults=token,returning=defaults",
		sabotage("AFTER INSERT ON @invoice", "UPDATE @invoice SET extra = gen_random_uuid() WHERE id = NEW.id"), []string{stored},
	},
	{"a trigger runs as another role", "kind=peek,trigger=ledger,role=clerk", "ALTER FUNCTION @react SECURITY DEFINER", []string{stored}},
	{"a trigger has its batch's time", "kind=peek,trigger=audit", "ALTER TABLE @ledger ALTER made_at SET DEFAULT clock_timestamp()", []string{stored}},
	{"a trigger has its batch's settings", "kind=peek,trigger=audit,settings=zone", "ALTER FUNCTION @react SET timezone = UTC", []string{stored}},
	{"triggers fire out of order", "kind=peek,trigger=audit", "ALTER SEQUENCE @ledger_id_seq INCREMENT -1 RESTART 1000000", []string{stored}},
	{
		"a client does not see its own write", "kind=peek,reads=own-purchase,role=clerk",
		`ALTER TABLE @purchase ENABLE ROW LEVEL SECURITY; CREATE POLICY hide ON @purchase USING (current_query() NOT LIKE 'SELECT *%')`, []string{answers},
	},
	{
		"many are told to run again", "kind=peek",
		sabotage("BEFORE INSERT ON @invoice", "IF NEW.id % 3 = 0 THEN RAISE serialization_failure; END IF"), []string{retries},
	},
	{"an update is no mutex", "kind=mutex-near", "", []string{serial}},
	{"a read after an update is not confirmed", "kind=blind,reads=absence,invoicing=outbox", "", []string{idOrder, promises}},
	{"an update is only postponed", "kind=blind", "", []string{answers, idOrder, promises}},
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	t.Parallel()
	var checkouts []*checkout
	for i, p := range plants {
		chosen, err := parseChoices(p.with)
		require.NoError(t, err)
		checkouts = append(checkouts, newCheckout(fmt.Sprint("plant", i), chosen))
	}
	plain := newPlain(t, 2, checkouts)
	for i, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			subject := plain[0]
			subject.naive = p.sql == ""
			execute(t, subject.dsns[0], checkouts[i].own(p.sql))
			var broken []string
			for _, f := range try(checkouts[i], subject, plain[1]) {
				assert.NotContains(t, f.text, "broke off")
				broken = append(broken, f.property)
			}
			assert.Subset(t, broken, p.broken)
			assert.False(t, slices.Contains(broken, holds), "nothing here holds a row that it must not")
		})
	}
}
