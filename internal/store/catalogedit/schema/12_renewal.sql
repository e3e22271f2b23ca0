-- A frozen row keeps its xmin, so after 2^32 transactions cleave.is_recent would take it for new. For the last 2^31 of those the id
-- seems to lie in the future. Such rows are written again meanwhile, in each catalog that is asked about.
CREATE FUNCTION cleave.renew_frozen_rows(most int) RETURNS int LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    catalog regclass;
    renewed int;
BEGIN
    FOREACH catalog IN ARRAY '{pg_attrdef,pg_attribute,pg_authid,pg_class,pg_constraint,pg_depend,pg_index,pg_inherits,pg_proc,pg_publication,'
        'pg_publication_namespace,pg_publication_rel,pg_trigger,pg_type,cleave.catalog}'::regclass[]
    LOOP
        EXECUTE format('UPDATE %1$s SET %2$I = %2$I WHERE ctid = ANY (ARRAY(SELECT ctid FROM %1$s WHERE age(xmin) < 0 AND cleave.is_unborn(xmin) LIMIT $1))',
            catalog, (SELECT attname FROM pg_attribute WHERE attrelid = catalog AND attnum = 1)) USING most;
        GET DIAGNOSTICS renewed = ROW_COUNT;
        EXIT WHEN renewed > 0;
    END LOOP;
    RETURN renewed;
END $$;

REVOKE ALL ON FUNCTION cleave.renew_frozen_rows FROM PUBLIC;
