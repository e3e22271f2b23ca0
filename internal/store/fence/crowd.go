package fence

import (
	"context"
	"time"
)

// CrowdLife is how long a report of a crowd holds.
const CrowdLife = 2 * time.Second

// ReportCrowd says that more of a group's writers queue for a hot row than it can serve, and that their router would refuse them in a hold.
func ReportCrowd(ctx context.Context, owner DB, group int) error {
	_, err := owner.Exec(ctx, `INSERT INTO cleave.crowds VALUES ($1, now()) ON CONFLICT (group_id) DO UPDATE SET seen = now()`, group)
	return err
}

// IsCrowded says whether a router has lately said so.
func IsCrowded(ctx context.Context, owner DB, group int) (crowded bool, err error) {
	err = owner.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.crowds WHERE group_id = $1 AND seen > now() - $2::interval)`, group, CrowdLife).Scan(&crowded)
	return crowded, err
}
