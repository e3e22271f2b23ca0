package feed

import (
	"fmt"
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
	url := "postgres://USER:PASSWORD@" + strings.Join(routers, ",") + "/" + c.Database + "?options=--cleave.store%3D" + f.Store
	var quoted []string
	for _, name := range f.Publications {
		quoted = append(quoted, pgx.Identifier{name}.Sanitize())
	}
	return fmt.Sprintf("The reader of slot %s has all that store %s published of the group. It must now also read slot %s in store %s, with no first copy. A subscriber runs:\n"+
		"  CREATE SUBSCRIPTION %[3]s CONNECTION %[5]s PUBLICATION %s WITH (create_slot = false, copy_data = false, enabled = false); %[7]s",
		f.SourceSlot, f.Source, f.Slot, f.Store, literal.Text(url), strings.Join(quoted, ", "), fmt.Sprintf(catalogedit.TakeOverSubscription, strings.Join(f.Sources, ","), f.Slot))
}
