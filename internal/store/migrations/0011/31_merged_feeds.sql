DROP FUNCTION IF EXISTS cleave.was_published(regclass);
