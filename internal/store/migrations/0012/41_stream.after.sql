-- A table that was dropped during a batch could leave a load behind.
SELECT cleave.forget_load(relation) FROM cleave.loads WHERE relation NOT IN (SELECT oid FROM pg_catalog.pg_class);
