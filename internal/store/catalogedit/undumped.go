package catalogedit

// Undumped is an expression for the first store. It gives the statements that switch off the same foreign keys in a new store, and give each
// extension the same owner. pg_dump leaves both out.
const Undumped = `concat(
	(SELECT string_agg(format('UPDATE pg_catalog.pg_trigger t SET tgenabled = %L FROM pg_catalog.pg_constraint k '
			'WHERE k.oid = tgconstraint AND (tgrelid, tgfoid, conrelid, conname) = (%L::regclass, %s, %L::regclass, %L);',
			tgenabled, tgrelid::regclass, tgfoid::oid, conrelid::regclass, conname), '')
		FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint WHERE tgisinternal AND contype <> 't' AND tgenabled <> 'O' AND k.oid NOT IN (
			SELECT cleave.key_constraints(c.oid) FROM cleave.stand_ins s JOIN pg_constraint c ON (c.conrelid, c.conname) = (s.child, s.name))),
	(SELECT string_agg(format('UPDATE pg_catalog.pg_extension SET extowner = %L::regrole WHERE extname = %L;', extowner::regrole, extname), '')
		FROM pg_extension WHERE oid >= 16384))`
