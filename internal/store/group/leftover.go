package group

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store/fence"
)

// A Leftover is a store in which a move of a group has ended, and that has yet to be tidied up. The first store lists them.
type Leftover struct {
	Group int
	Name  string // the group's
	Store string
	Stamp int64
}

func leftovers(ctx context.Context, first fence.DB, sql string, args ...any) ([]Leftover, error) {
	rows, _ := first.Query(ctx, `WITH l AS (`+sql+`)
		SELECT group_id, name, store, stamp FROM l JOIN cleave.groups ON id = group_id ORDER BY group_id, store`, args...)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Leftover])
}

// Leftovers lists those of all groups.
func Leftovers(ctx context.Context, first fence.DB) ([]Leftover, error) {
	return leftovers(ctx, first, `TABLE cleave.leftovers`)
}

// NoteLeftovers comes before a move is unpaired.
func NoteLeftovers(ctx context.Context, first fence.DB, group int, stores ...string) ([]Leftover, error) {
	return leftovers(ctx, first, `INSERT INTO cleave.leftovers (group_id, store) SELECT $1, unnest($2::text[])
		ON CONFLICT (group_id, store) DO UPDATE SET stamp = DEFAULT RETURNING *`, group, stores)
}

// Forget says that the store is tidy, unless another move has ended there since.
func (l Leftover) Forget(ctx context.Context, first fence.DB) error {
	_, err := first.Exec(ctx, `DELETE FROM cleave.leftovers WHERE (group_id, store, stamp) = ($1, $2, $3)`, l.Group, l.Store, l.Stamp)
	return err
}

// requireTidy fails while a store may still capture or keep the group's tables, and would take them from their next group.
func requireTidy(ctx context.Context, first fence.DB, group int) error {
	left, err := leftovers(ctx, first, `SELECT * FROM cleave.leftovers WHERE group_id = $1`, group)
	if err == nil && len(left) > 0 {
		err = fmt.Errorf("its last move is still being tidied up in store %s; `cleave status` says what that waits for", left[0].Store)
	}
	return err
}
