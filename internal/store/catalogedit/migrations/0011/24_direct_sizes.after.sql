-- cleave.regenerate then gives the functions their new helpers.
SELECT cleave.restore_body(oid) FROM pg_proc WHERE prosrc ^@ '-- cleave replaces ' AND proname IN ('pg_relation_size', 'pg_table_size', 'pg_indexes_size', 'pg_total_relation_size');
