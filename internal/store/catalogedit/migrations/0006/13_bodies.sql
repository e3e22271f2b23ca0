-- The bodies that earlier formats gave did not say what they replaced.
DO $$ BEGIN
    IF current_setting('is_superuser')::boolean THEN
        UPDATE pg_proc SET prosrc = concat('-- cleave replaces ', routine, CASE WHEN proisstrict THEN ' strict' END, E'\n', prosrc)
        FROM (VALUES ('setval(regclass, bigint)'::regprocedure, 'setval_oid'), ('setval(regclass, bigint, boolean)', 'setval3_oid'),
            ('nextval(regclass)', 'nextval_oid'), ('currval(regclass)', 'currval_oid'), ('lastval()', 'lastval'), ('current_query()', 'current_query'),
            ('inet_client_addr()', 'inet_client_addr'), ('inet_client_port()', 'inet_client_port')) v (built_in, routine)
        WHERE oid = built_in AND prosrc <> routine;
    END IF;
END $$;
