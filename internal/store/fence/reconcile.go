package fence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Reconcile does what cleave.reconcile does, in short steps, and returns once every writer passes the guards that it has put up.
func Reconcile(ctx context.Context, db *pgxpool.Pool) error {
	changed, err := Guard(ctx, db)
	if err != nil {
		return err
	}
	return AwaitWriters(ctx, db, "guard the tables", changed)
}

// Guard is Reconcile without that wait. It returns the tables whose triggers or read guards it has changed.
func Guard(ctx context.Context, db *pgxpool.Pool) (tables []uint32, err error) {
	var relations []uint32
	err = Gently(ctx, db, "look at the guards", func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SELECT cleave.refresh_members(), cleave.exhaust_sequences(), cleave.guard_setval(), (SELECT cleave.share_clock() FROM cleave.split LIMIT 1),
			cleave.seal_dumps(), cleave.refuse_unwatched_ddl(), cleave.provide_readers(), cleave.add_empty_head()`); err != nil {
			return err
		}
		return tx.QueryRow(ctx, `SELECT ARRAY(SELECT relation::oid FROM cleave.repairs()), ARRAY(SELECT relation::oid FROM cleave.misguarded(cleave.ddl_scope()))`).
			Scan(&tables, &relations)
	})
	if err != nil {
		return nil, err
	}
	return tables, repair(ctx, db, slices.Compact(slices.Sorted(slices.Values(slices.Concat(tables, relations)))))
}

func repair(ctx context.Context, db *pgxpool.Pool, relations []uint32) error {
	return Each(ctx, db, "guard the tables", relations, func(tx pgx.Tx, relation uint32) error {
		_, err := tx.Exec(ctx, `SELECT cleave.repair(oid) FROM pg_class WHERE oid = $1`, relation)
		return err
	})
}

// GuardDirectReads follows a flip, in both of its stores. It closes the old copy to COPY TO and to reads of its sequences, and takes those guards off the new.
func GuardDirectReads(ctx context.Context, db *pgxpool.Pool, group int) error {
	var relations []uint32
	if err := db.QueryRow(ctx, `SELECT array_agg(relation::oid) FROM cleave.misguarded(ARRAY(
		SELECT relation::oid FROM cleave.placements WHERE group_id = $1))`, group).Scan(&relations); err != nil {
		return err
	}
	err := repair(ctx, db, relations)
	if err == nil && relations != nil {
		Rest(ctx, db)
	}
	return err
}

// DropSpentArrivals takes from the tables what has kept out the snapshots from before their move, once those have ended.
func DropSpentArrivals(ctx context.Context, db *pgxpool.Pool) error {
	var spent bool
	if err := db.QueryRow(ctx, `SELECT cleave.has_spent_arrivals()`).Scan(&spent); err != nil || !spent {
		return err
	}
	return Reconcile(ctx, db)
}

// DropSpentGuards drops the read guards that have been taken off their tables, once no transaction is left that could look for them.
func DropSpentGuards(ctx context.Context, db *pgxpool.Pool) error {
	var names *string
	var tables []uint32
	err := db.QueryRow(ctx, `SELECT string_agg(name, ', '), array_agg(relation::oid) FROM cleave.spent_seals`).Scan(&names, &tables)
	if err != nil || names == nil {
		return err
	}
	if err := awaitHolders(ctx, db, "drop the read guards", anyLockSQL, tables); err != nil {
		return err
	}
	return Gently(ctx, db, "drop the read guards", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `DROP STATISTICS IF EXISTS `+*names)
		return err
	})
}

// ForgetCachedValues readies a follower's sequences for a flip. Its connections may have values from when it last owned the group, and the
// owner may have restarted the sequence since.
func ForgetCachedValues(ctx context.Context, follower *pgxpool.Pool, group int) error {
	var sequences []uint32
	if err := follower.QueryRow(ctx, `SELECT array_agg(seqrelid) FROM cleave.members JOIN pg_sequence ON seqrelid = relation
		WHERE group_id = $1 AND seqcache > 1`, group).Scan(&sequences); err != nil {
		return err
	}
	return Each(ctx, follower, "ready the sequences", sequences, func(tx pgx.Tx, sequence uint32) error {
		_, err := tx.Exec(ctx, `SELECT cleave.forget_cached_values($1::oid)`, sequence)
		return err
	})
}

// ShareTime has what was defined without a router read a transaction's one time.
func ShareTime(ctx context.Context, db *pgxpool.Pool) error {
	return Gently(ctx, db, "share the time", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.share_time()`)
		return err
	})
}
