//! A folder has one peer, whatever becomes of its lock file.

use crate::world::World;

#[tokio::test]
async fn a_folder_whose_lock_file_is_deleted_or_replaced_is_still_in_use() {
    let world = World::of(1).await;
    let (folder, lock) = (world.folder(0), world.folder(0).join(store::LOCK_FILE));
    assert!(std::fs::File::open(&lock).unwrap().try_lock().is_err(), "earlier releases know only this file");
    for is_replaced in [false, true] {
        _ = std::fs::remove_file(&lock);
        if is_replaced {
            std::fs::write(&lock, "").unwrap();
        }
        assert!(store::Folder::is_in_use(&folder));
        assert!(matches!(store::Folder::lock(&folder), Err(store::Error::InUse(_))));
    }
}
