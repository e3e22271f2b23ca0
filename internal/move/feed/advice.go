package feed

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/pg/literal"
	"cleave/internal/store/catalogedit"
)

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
	source := "postgres://USER:PASSWORD@" + strings.Join(routers, ",") + "/" + url.PathEscape(c.Database) + "%40" + f.Store
	var quoted []string
	for _, name := range f.Publications {
		quoted = append(quoted, pgx.Identifier{name}.Sanitize())
	}
	subscription := f.Slot
	if subscription[0] <= '9' { // its ending keeps it from being a keyword, so only a first digit needs quotes
		subscription = pgx.Identifier{subscription}.Sanitize()
	}
	return fmt.Sprintf("The reader of slot %s has all that store %s published of the group. It must now also read slot %s in store %s, with no first copy. A subscriber runs:\n"+
		"  CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (create_slot = false, copy_data = false, enabled = false); %s",
		f.SourceSlot, f.Source, f.Slot, f.Store, subscription, literal.Text(source), strings.Join(quoted, ", "), catalogedit.TakeOverSubscription(f.Sources, f.Slot))
}
