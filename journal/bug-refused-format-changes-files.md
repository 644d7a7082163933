# A node deleted files before it refused a later format

Found by a model that followed up leads from reading. With a `directory` file of version 9, the node exited, but had deleted a `.tmp` file.

## Cause

The segment store was recovered before the `directory` file was read.

## Fix

`check_data_directory` reads the header before any store is opened.

## Test

`test_node_changes_no_file_before_it_refuses_a_later_format` fails with release 0.3.0. The reproduction passes.

## Cost

The file is read twice at startup.
