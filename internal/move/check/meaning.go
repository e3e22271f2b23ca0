package check

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// meaningSQL adds to tablesSQL what would mean something else in another store.
const meaningSQL = `
	SELECT true, 'column', format('%s.%I', name, attname),
		format('It holds values of type %s. Those are the numbers of the first store''s catalog entries or large objects, '
			'and name other things in another store.', numbered),
		'Store names as text and data as bytea, or leave the table out of the group.'
	FROM tables t JOIN pg_attribute ON attrelid = t.oid AND attnum > 0 AND NOT attisdropped, cleave.numbering_type(atttypid) numbered
	WHERE numbered IS NOT NULL AND NOT relispartition
	UNION ALL
	SELECT true, 'partition key', 'of ' || name, 'It hashes an enum by its OIDs, so its rows would belong to other partitions in another store.',
		'Partition by list, or leave the table out of the group.'
	FROM tables t JOIN pg_partitioned_table ON partrelid = t.oid
	WHERE partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass c WHERE c.oid = ANY (partclass) AND opcintype = 'anyenum'::regtype)
	UNION ALL
	SELECT true, 'index', indexrelid::regclass::text, 'Its concurrent build failed late, so it is invalid and yet refuses duplicates, which a copy of it could not.',
		'Finish it with REINDEX INDEX CONCURRENTLY, or drop it.'
	FROM tables t JOIN cleave.failed_indexes ON indrelid = t.oid WHERE enforced
	UNION ALL
	SELECT true, 'event trigger', quote_ident(evtname), 'It fires in the replica role, so it would fire for the DDL with which cleave moves the group.',
		'Use plain ALTER EVENT TRIGGER ... ENABLE.'
	FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid WHERE evtenabled IN ('A', 'R') AND p.pronamespace <> 'cleave'::regnamespace`

// replicationSQL finds the logical replication that carries changes to or from the tables of group $1 in this store.
// A slot whose plugin is not pgoutput goes by no publication, and may decode every table.
const replicationSQL = `
	WITH tables AS (SELECT relation FROM cleave.placements WHERE group_id = $1)
	SELECT 'publication', pubname::text, 'It publishes tables of the group. Its subscribers would stop getting their changes, with no error.',
		'Publish those tables from the target too, subscribe there, and flip with --force. Or take them out of the publication.'
	FROM pg_publication_tables JOIN tables ON relation = format('%I.%I', schemaname, tablename)::regclass GROUP BY pubname
	UNION ALL
	SELECT 'replication slot', slot_name::text, format('It decodes this database with %s, and would stop getting the group''s changes, with no error.', plugin),
		'Read them from a slot in the target too, and flip with --force. Do that also if its reader has no use for these tables.'
	FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput'
	UNION ALL
	SELECT 'subscription', subname::text, 'It writes to tables of the group in this store, which would refuse it.',
		'Disable it, flip with --force, and create it in the target from the same slot, with copy_data off.'
	FROM pg_subscription s WHERE oid IN (SELECT srsubid FROM pg_subscription_rel JOIN tables ON relation = srrelid)
	ORDER BY 1, 2`

func (m *move) checkReplication(ctx context.Context) error {
	db, err := m.source.Pool(ctx)
	if err != nil {
		return err
	}
	f := Finding{Verdict: BlocksFlip}
	rows, _ := db.Query(ctx, replicationSQL, m.group)
	_, err = pgx.ForEachRow(rows, []any{&f.Kind, &f.Subject, &f.Detail, &f.Action}, func() error { m.add(f); return nil })
	return err
}
