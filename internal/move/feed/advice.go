package feed

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/pg/literal"
)

// takeOver runs in a subscriber, which alone knows what its old subscription has of each table. A first copy that it has yet to make goes
// to the new one, and to delete the old row undoes a copy that is under way. Once a refresh has taken a table away, its changes are skipped.
const takeOver = `DO $$ DECLARE old oid[] := ARRAY(SELECT oid FROM pg_subscription WHERE subslotname = ANY ('{%[1]s}') ` +
	`AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())); new oid; t regclass; copied bool; filled bool; BEGIN ` +
	`FOR new, t IN SELECT srsubid, srrelid FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid WHERE subname = '%[2]s' AND old <> '{}' LOOP ` +
	`copied := bool_or(srsubstate NOT IN ('i', 'd')) FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t; CONTINUE WHEN copied; ` +
	`EXECUTE format('SELECT EXISTS (TABLE %%s)', t) INTO filled; IF filled AND copied IS NULL THEN ` +
	`RAISE 'table %% is not in the old subscription, and may have missed changes; empty it and run this again, to have it copied afresh', t; END IF; ` +
	`DELETE FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t AND srsubstate IN ('i', 'd'); ` +
	`UPDATE pg_subscription_rel SET srsubstate = 'i' WHERE srsubid = new AND srrelid = t AND (FOUND OR copied IS NULL); ` +
	`END LOOP; ALTER SUBSCRIPTION %[2]s ENABLE; END $$;`

// Advice says what the feed's reader must do.
func (f *Feed) Advice(c *config.Cluster) string {
	if f.Dropped != "" {
		return fmt.Sprintf("Slot %s of store %s was dropped before it was seen to be read to its end. If you know that it was, its reader goes on with slot %s and publications %s in store %s. "+
			"Otherwise drop that slot too, and have any reader copy the tables afresh.", f.Dropped, f.Source, f.Slot, strings.Join(f.Publications, ", "), f.Store)
	}
	var routers []string
	for _, r := range c.Routers {
		routers = append(routers, r.Addr)
	}
	url := "postgres://USER:PASSWORD@" + strings.Join(routers, ",") + "/" + c.Database + "?options=--cleave.store%3D" + f.Store
	var quoted []string
	for _, name := range f.Publications {
		quoted = append(quoted, pgx.Identifier{name}.Sanitize())
	}
	return fmt.Sprintf("The reader of slot %s has all that store %s published of the group. It must now also read slot %s in store %s, with no first copy. A subscriber runs:\n"+
		"  CREATE SUBSCRIPTION %[3]s CONNECTION %[5]s PUBLICATION %s WITH (create_slot = false, copy_data = false, enabled = false); %[7]s",
		f.SourceSlot, f.Source, f.Slot, f.Store, literal.Text(url), strings.Join(quoted, ", "), fmt.Sprintf(takeOver, strings.Join(f.Sources, ","), f.Slot))
}
