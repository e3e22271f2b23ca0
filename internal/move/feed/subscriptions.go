package feed

import (
	"context"

	"cleave/internal/store"
)

// CarryPositions tells a group's follower how far each subscription that fills the group has come, once they have all stopped.
// See cleave.resume_subscription.
func CarryPositions(ctx context.Context, group int, owner, follower *store.Store) error {
	from, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	var positions *string
	if err := from.QueryRow(ctx, `SELECT json_agg(p)::text FROM (
		SELECT DISTINCT ON (1) subslotname AS slot, md5(subconninfo) AS connection, remote_lsn AS applied
		FROM pg_subscription s JOIN pg_replication_origin_status ON external_id = 'pg_' || s.oid
		WHERE subslotname IS NOT NULL AND s.oid IN (SELECT srsubid FROM pg_subscription_rel, cleave.placements_in(ARRAY[srrelid]) WHERE group_id = $1)
		ORDER BY 1, 3 DESC) p`, group).Scan(&positions); err != nil || positions == nil {
		return err
	}
	to, err := follower.Pool(ctx)
	if err != nil {
		return err
	}
	_, err = to.Exec(ctx, `INSERT INTO cleave.left_subscriptions SELECT $1, * FROM json_to_recordset($2::text::json) p (slot name, connection text, applied pg_lsn)
		ON CONFLICT (group_id, slot) DO UPDATE SET (connection, applied) = (excluded.connection, excluded.applied)`, group, *positions)
	return err
}
